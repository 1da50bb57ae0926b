-- Expected accrual: patients first diagnosed with group 196 in each year from 2019 to 2025.
-- weight: 5
SELECT EXTRACT(YEAR FROM first_dx) AS yr, COUNT(*) AS new_patients
FROM (SELECT patient_id, MIN(admit_date) AS first_dx FROM encounters WHERE dx_group = 196 GROUP BY patient_id) f
WHERE first_dx BETWEEN DATE '2019-01-01' AND DATE '2025-12-31'
GROUP BY 1
ORDER BY 1;
