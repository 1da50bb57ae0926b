-- How many women aged 15 to 44 were given drug 42 or 49 each year?
-- weight: 1
SELECT EXTRACT(YEAR FROM m.start_date) AS yr, COUNT(DISTINCT m.patient_id) AS women
FROM medications m JOIN patients p ON p.patient_id = m.patient_id
WHERE m.drug_id IN (42, 49) AND p.sex = 'F' AND EXTRACT(YEAR FROM m.start_date) - p.birth_year BETWEEN 15 AND 44
GROUP BY 1 ORDER BY 1;
