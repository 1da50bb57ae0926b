-- How do hospitals rank on deaths within 30 days of admission?
-- weight: 3
WITH r AS (SELECT e.hospital_id, COUNT(*) AS n, SUM(CASE WHEN EXISTS (SELECT 1 FROM patients p WHERE p.patient_id = e.patient_id AND p.death_date - e.admit_date BETWEEN 0 AND 30) THEN 1 ELSE 0 END) AS d
           FROM encounters e WHERE e.enc_type = 'IP' AND e.admit_date >= '2020-01-01' GROUP BY e.hospital_id)
SELECT hospital_id, n, d, RANK() OVER (ORDER BY d * 1.0 / n) AS place FROM r WHERE n >= 25 ORDER BY place, hospital_id;
