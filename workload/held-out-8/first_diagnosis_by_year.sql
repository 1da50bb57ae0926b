-- How many patients were first diagnosed with group 6 in each year?
-- weight: 2
SELECT EXTRACT(YEAR FROM first_dx) AS yr, COUNT(*) AS new_cases
FROM (SELECT patient_id, MIN(admit_date) AS first_dx FROM encounters WHERE dx_group = 6 GROUP BY patient_id) f
GROUP BY 1 ORDER BY 1;
