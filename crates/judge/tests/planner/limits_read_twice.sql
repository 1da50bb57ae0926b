-- Each query has one answer, whichever of the tied rows the LIMIT takes, provided that it takes them once.
WITH latest AS (SELECT * FROM encounters ORDER BY admit_date DESC LIMIT 100)
SELECT COUNT(*), COUNT(DISTINCT dx_code) FROM latest WHERE patient_id IN (SELECT patient_id FROM latest);

SELECT COUNT(*), MAX(dx_code) FROM (SELECT * FROM encounters ORDER BY admit_date DESC LIMIT 100) s
WHERE (SELECT MAX(n) FROM (SELECT COUNT(*) AS n FROM encounters e
       WHERE e.patient_id = s.patient_id AND e.admit_date <= s.admit_date GROUP BY dx_group) x) >= 1;

SELECT SUM(CASE WHEN is_total = 1 THEN -amount ELSE amount END)
FROM (SELECT GROUPING(patient_id) AS is_total, SUM(encounter_id) AS amount
      FROM (SELECT * FROM encounters ORDER BY admit_date DESC LIMIT 100) s
      GROUP BY ROLLUP ((patient_id, dx_code))) x;
