-- How many people start metformin, by year, sex and ten-year age group?
-- weight: 11
SELECT EXTRACT(YEAR FROM c.cohort_start_date) AS calendar_year, p.sex AS gender, FLOOR((EXTRACT(YEAR FROM c.cohort_start_date) - p.birth_year) / 10) AS age_group, COUNT(DISTINCT c.subject_id) AS cohort_count
FROM (SELECT patient_id AS subject_id, MIN(start_date) AS cohort_start_date FROM medications WHERE drug_id = 3335 GROUP BY patient_id) c INNER JOIN patients p ON c.subject_id = p.patient_id
WHERE c.cohort_start_date >= '2021-01-01' GROUP BY 1, 2, 3 ORDER BY 1, 2, 3;
