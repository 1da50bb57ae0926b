-- How many people have two diabetes events, codes or fills, on different days within two years?
-- weight: 13
WITH ev AS (SELECT patient_id, admit_date AS dt FROM encounters WHERE dx_group = 309 UNION SELECT patient_id, start_date FROM medications WHERE drug_id IN (3335, 477))
SELECT COUNT(DISTINCT a.patient_id) FROM ev a JOIN ev b ON a.patient_id = b.patient_id WHERE b.dt > a.dt AND b.dt - a.dt <= 730;
