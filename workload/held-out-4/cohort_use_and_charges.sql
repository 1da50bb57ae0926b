-- weight: 3
-- What care did patients with diagnosis 412 use in 2024, and at what charge?
SELECT enc_type, COUNT(*) AS visits, COUNT(DISTINCT patient_id) AS pts, SUM(charge) AS charges FROM encounters
WHERE admit_date BETWEEN '2024-01-01' AND '2024-12-31' AND patient_id IN (SELECT patient_id FROM encounters WHERE dx_group = 412)
GROUP BY enc_type ORDER BY enc_type;
