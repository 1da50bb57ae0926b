-- Acute visits in the 180 days before and after starting drug 2098.
-- weight: 2
WITH s AS (SELECT patient_id, MIN(start_date) AS d0 FROM medications WHERE drug_id = 2098 GROUP BY patient_id)
SELECT e.enc_type, SUM(CASE WHEN e.admit_date < s.d0 THEN 1 ELSE 0 END) AS visits_before,
       SUM(CASE WHEN e.admit_date > s.d0 THEN 1 ELSE 0 END) AS visits_after
FROM s JOIN encounters e ON e.patient_id = s.patient_id AND ABS(e.admit_date - s.d0) <= 180
WHERE e.enc_type IN ('ED', 'IP', 'OS')
GROUP BY e.enc_type ORDER BY e.enc_type;
