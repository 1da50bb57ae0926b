-- How many women filled valproate when aged 15 to 44?
-- weight: 12
SELECT COUNT(DISTINCT m.patient_id) AS n
FROM medications m INNER JOIN patients p ON p.patient_id = m.patient_id
WHERE 1 = 1 AND m.drug_id = 732 AND p.sex = 'F'
  AND EXTRACT(YEAR FROM m.start_date) - p.birth_year >= 15 AND EXTRACT(YEAR FROM m.start_date) - p.birth_year <= 44;
