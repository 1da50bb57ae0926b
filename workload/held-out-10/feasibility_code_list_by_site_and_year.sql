-- How many patients had one of a protocol's codes, by hospital and year?
-- weight: 3
SELECT hospital_id, EXTRACT(YEAR FROM admit_date) AS yr, COUNT(DISTINCT patient_id) AS patients
FROM encounters WHERE dx_code IN ('F051', 'F052', 'F053', 'G061', 'G062') AND admit_date BETWEEN '2022-01-01' AND '2026-12-31'
GROUP BY 1, 2 ORDER BY 1, 2;
