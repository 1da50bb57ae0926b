WITH i AS (SELECT patient_id, MIN(start_date) d FROM medications WHERE drug_id = 14 GROUP BY 1),
t AS (SELECT i.patient_id, MIN(e.admit_date) - i.d AS days FROM i LEFT JOIN encounters e ON e.patient_id = i.patient_id AND e.dx_group = 6 AND e.admit_date > i.d GROUP BY i.patient_id, i.d)
SELECT COUNT(*) n, COUNT(days) events, ROUND(AVG(days), 2) mean, MIN(days), MAX(days) FROM t
