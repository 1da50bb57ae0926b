-- Group 304 cases confirmed by a next code 7 to 365 days later, by year of confirmation.
-- weight: 3
WITH dates AS (
    SELECT DISTINCT patient_id, admit_date FROM encounters WHERE dx_group = 304
), gaps AS (
    SELECT patient_id, admit_date, admit_date - LAG(admit_date) OVER (PARTITION BY patient_id ORDER BY admit_date) AS gap FROM dates
), cases AS (
    SELECT patient_id, MIN(admit_date) AS confirmed FROM gaps WHERE gap BETWEEN 7 AND 365 GROUP BY patient_id
)
SELECT EXTRACT(YEAR FROM confirmed) AS yr, COUNT(*) AS cases FROM cases GROUP BY 1 ORDER BY 1;
