-- How many people had a breast cancer visit at a second hospital within 90 days of their first?
-- weight: 10
WITH c AS (SELECT patient_id, hospital_id, admit_date, FIRST_VALUE(hospital_id) OVER w AS h0, FIRST_VALUE(admit_date) OVER w AS d0 FROM encounters WHERE dx_group = 397 WINDOW w AS (PARTITION BY patient_id ORDER BY admit_date, hospital_id))
SELECT COUNT(DISTINCT patient_id) FROM c WHERE hospital_id <> h0 AND admit_date <= d0 + 90;
