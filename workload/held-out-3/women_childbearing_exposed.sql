-- weight: 6
-- How many women filled drug 3335 at age 15 to 44?
SELECT COUNT(DISTINCT m.patient_id) AS n_patients
FROM medications m JOIN patients p ON p.patient_id = m.patient_id
WHERE m.drug_id = 3335 AND p.sex = 'F' AND EXTRACT(YEAR FROM m.start_date) - p.birth_year BETWEEN 15 AND 44;
