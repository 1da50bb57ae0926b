-- How many people were admitted with a bleed, and how many had another acute bleed within a year?
-- weight: 10
WITH first_bleed AS (SELECT patient_id, MIN(admit_date) AS d FROM encounters WHERE dx_group = 402 AND enc_type = 'IP' GROUP BY patient_id)
SELECT COUNT(*) AS admitted, SUM(CASE WHEN EXISTS (SELECT 1 FROM encounters r WHERE r.patient_id = f.patient_id AND r.dx_group = 402 AND r.enc_type IN ('IP', 'ED') AND r.admit_date BETWEEN f.d + 7 AND f.d + 365) THEN 1 ELSE 0 END) AS rebled FROM first_bleed f;
