-- weight: 5
-- How many patients with diagnosis 520 or 201 came to clinic in each month of 2025?
SELECT date_trunc('month', admit_date)::date AS visit_month, COUNT(DISTINCT patient_id) AS n_patients
FROM encounters
WHERE dx_group IN (520, 201) AND enc_type = 'AV' AND admit_date BETWEEN DATE '2025-01-01' AND DATE '2025-12-31'
GROUP BY 1 ORDER BY 1;
