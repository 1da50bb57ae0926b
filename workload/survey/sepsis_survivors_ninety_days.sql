-- How many people survived at least 90 days after their first sepsis admission?
-- weight: 10
WITH idx AS (SELECT patient_id, MIN(admit_date) AS d FROM encounters WHERE dx_group = 186 AND enc_type = 'IP' GROUP BY patient_id),
dth AS (SELECT patient_id, MIN(death_date) AS death_date FROM patients GROUP BY patient_id)
SELECT COUNT(*) FROM idx LEFT JOIN dth USING (patient_id) WHERE death_date IS NULL OR death_date >= d + 90;
