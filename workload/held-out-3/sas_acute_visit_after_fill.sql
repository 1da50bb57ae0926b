-- weight: 4
-- How many patients had an acute visit 1 to 30 days after a fill of drug 477?
SELECT COUNT(DISTINCT a.patient_id) AS n_patients
FROM medications AS a INNER JOIN encounters AS b ON a.patient_id = b.patient_id
WHERE a.drug_id = 477 AND b.enc_type IN ('ED', 'IP') AND (b.admit_date - a.start_date) BETWEEN 1 AND 30;
