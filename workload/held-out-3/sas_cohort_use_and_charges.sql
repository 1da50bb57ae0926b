-- weight: 2
-- What care did patients with diagnosis 520 in 2023 use in 2024?
SELECT a.enc_type, COUNT(DISTINCT a.patient_id) AS n_patients, COUNT(*) AS visits, SUM(a.length_of_stay) AS bed_days, SUM(a.charge) AS charges
FROM encounters AS a
WHERE a.admit_date BETWEEN DATE '2024-01-01' AND DATE '2024-12-31' AND a.patient_id IN (SELECT DISTINCT patient_id
FROM encounters
WHERE dx_group = 520 AND admit_date BETWEEN DATE '2023-01-01' AND DATE '2023-12-31')
GROUP BY a.enc_type ORDER BY a.enc_type;
