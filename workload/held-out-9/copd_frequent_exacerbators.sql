-- How many COPD patients aged 40 or older had two acute visits within a year of each other since 2023 and have an inhaler fill?
-- weight: 2
SELECT COUNT(DISTINCT a.patient_id) AS n_patients
FROM encounters a
JOIN encounters b ON b.patient_id = a.patient_id AND b.admit_date > a.admit_date AND b.admit_date <= a.admit_date + 365
JOIN patients p ON p.patient_id = a.patient_id
WHERE a.dx_group = 7 AND b.dx_group = 7
  AND a.enc_type IN ('ED', 'IP') AND b.enc_type IN ('ED', 'IP')
  AND a.admit_date >= DATE '2023-01-01'
  AND p.birth_year <= 1986
  AND EXISTS (SELECT 1 FROM medications m WHERE m.patient_id = a.patient_id AND m.drug_id IN (35, 49));
