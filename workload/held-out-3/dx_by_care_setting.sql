-- weight: 6
-- In which settings was diagnosis 304 seen in 2025?
SELECT enc_type, COUNT(*) AS visits, COUNT(DISTINCT patient_id) AS n_patients
FROM encounters
WHERE dx_group = 304 AND EXTRACT(YEAR FROM admit_date) = 2025
GROUP BY enc_type ORDER BY enc_type;
