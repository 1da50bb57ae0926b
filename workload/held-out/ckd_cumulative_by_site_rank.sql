-- Adding hospitals from largest to smallest, how many kidney patients' records do we reach?
-- weight: 10
SELECT hospital_id, n, SUM(n) OVER (ORDER BY n DESC, hospital_id) AS running FROM (SELECT hospital_id, COUNT(DISTINCT patient_id) AS n FROM encounters WHERE dx_group = 407 AND admit_date >= '2023-01-01' GROUP BY hospital_id) s ORDER BY n DESC, hospital_id;
