-- How many people reach their second lipid visit day in each year?
-- weight: 10
SELECT EXTRACT(YEAR FROM admit_date) AS yr, COUNT(DISTINCT patient_id) AS n
FROM (SELECT patient_id, admit_date, DENSE_RANK() OVER (PARTITION BY patient_id ORDER BY admit_date) AS k FROM encounters WHERE dx_group = 520) t WHERE k = 2 GROUP BY 1 ORDER BY 1;
