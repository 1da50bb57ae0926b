-- How many biologic users were admitted with an infection during a fill or 30 days after it?
-- weight: 10
SELECT COUNT(DISTINCT b.patient_id) AS users, COUNT(DISTINCT i.patient_id) AS infected
FROM medications b LEFT JOIN encounters i ON i.patient_id = b.patient_id AND i.enc_type = 'IP' AND i.dx_group IN (88, 186, 191)
 AND i.admit_date BETWEEN b.start_date AND b.start_date + COALESCE(b.days_supply, 28) + 30 WHERE b.drug_id = 2353;
