-- How many patients are newly diagnosed with group 17 each month?
-- weight: 2
WITH first_dx AS (SELECT patient_id, MIN(admit_date) AS dx_date FROM encounters WHERE dx_group = 17 GROUP BY patient_id)
SELECT DATE_TRUNC('month', dx_date) AS month, COUNT(*) AS new_patients FROM first_dx WHERE dx_date >= DATE '2025-01-01' GROUP BY 1 ORDER BY 1;
