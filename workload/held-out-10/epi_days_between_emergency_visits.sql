-- How long is it from one emergency visit to the same patient's next?
-- weight: 1
WITH ed AS (SELECT patient_id, admit_date, LAG(admit_date) OVER (PARTITION BY patient_id ORDER BY admit_date) AS previous
            FROM encounters WHERE enc_type = 'ED')
SELECT COUNT(*) AS intervals, PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY admit_date - previous) AS median_days,
       PERCENTILE_CONT(0.9) WITHIN GROUP (ORDER BY admit_date - previous) AS p90_days
FROM ed WHERE previous IS NOT NULL;
