-- weight: 3
-- How many patients had three emergency days within 90 days since 2023?
WITH d AS (SELECT DISTINCT patient_id, admit_date
FROM encounters
WHERE enc_type = 'ED' AND admit_date >= DATE '2023-01-01'),
w AS (SELECT patient_id, admit_date, LAG(admit_date, 2) OVER (PARTITION BY patient_id ORDER BY admit_date) AS two_back
FROM d)
SELECT COUNT(DISTINCT patient_id) AS n_patients
FROM w
WHERE admit_date - two_back <= 90;
