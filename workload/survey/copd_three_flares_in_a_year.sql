-- How many people had three acute COPD visits within any 365 days?
-- weight: 3
WITH d AS (SELECT DISTINCT patient_id, admit_date FROM encounters WHERE dx_group = 196 AND enc_type IN ('ED', 'IP', 'OS')),
w AS (SELECT patient_id, admit_date - LAG(admit_date, 2) OVER (PARTITION BY patient_id ORDER BY admit_date) AS span FROM d)
SELECT COUNT(DISTINCT patient_id) FROM w WHERE span <= 365;
