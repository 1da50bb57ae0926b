-- How many people had another infarction more than 28 days after their first?
-- weight: 11
SELECT COUNT(DISTINCT patient_id) FROM (SELECT patient_id, admit_date, FIRST_VALUE(admit_date) OVER (PARTITION BY patient_id ORDER BY admit_date) AS first_mi FROM encounters WHERE dx_group = 299 AND enc_type IN ('IP', 'ED')) t
WHERE admit_date > first_mi + 28;
