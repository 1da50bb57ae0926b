-- How many deaths has each hospital recorded in each year since 2020?
-- weight: 10
SELECT hospital_id, EXTRACT(YEAR FROM death_date) AS yr, COUNT(DISTINCT patient_id) AS deaths FROM patients WHERE death_date BETWEEN '2020-01-01' AND '2025-12-31' GROUP BY 1, 2 ORDER BY 1, 2;
