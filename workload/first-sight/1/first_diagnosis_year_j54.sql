-- How many patients received their first J54 code in each year?
-- weight: 5
WITH first_dx AS (
    SELECT patient_id, MIN(admit_date) AS dx_date FROM encounters WHERE dx_code LIKE 'J54%' GROUP BY patient_id
)
SELECT EXTRACT(YEAR FROM dx_date) AS dx_year, COUNT(*) AS new_cases
FROM first_dx
GROUP BY 1
ORDER BY 1;
