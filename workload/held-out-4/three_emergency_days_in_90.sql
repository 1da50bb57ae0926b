-- weight: 3
-- How many patients had three emergency days within 90 days since 2022?
WITH ed AS (SELECT DISTINCT patient_id, admit_date FROM encounters WHERE enc_type = 'ED' AND admit_date >= DATE '2022-01-01'),
w AS (SELECT *, LEAD(admit_date, 2) OVER (PARTITION BY patient_id ORDER BY admit_date) AS third FROM ed)
SELECT COUNT(DISTINCT patient_id) AS n FROM w WHERE third <= admit_date + 90;
