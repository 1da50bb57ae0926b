-- Since when does each hospital have biologic fills, and for how many people?
-- weight: 10
SELECT hospital_id, MIN(EXTRACT(YEAR FROM start_date)) AS first_year, MAX(EXTRACT(YEAR FROM start_date)) AS last_year, COUNT(DISTINCT patient_id) AS n
FROM medications WHERE drug_id = 2353 GROUP BY hospital_id ORDER BY hospital_id;
