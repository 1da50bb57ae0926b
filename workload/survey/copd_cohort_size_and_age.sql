-- How many people have COPD, and what are their mean and median ages?
-- weight: 13
SELECT COUNT(*) AS n, ROUND(AVG(age), 1) AS mean_age, PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY age) AS median_age
FROM (SELECT p.patient_id, 2025 - MAX(p.birth_year) AS age FROM patients p JOIN encounters e ON e.patient_id = p.patient_id WHERE e.dx_group = 196 GROUP BY p.patient_id) c;
