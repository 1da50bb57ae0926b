-- weight: 3
-- By sex, how many patients with three clinic days since 2023 have neither condition 98 nor its drugs?
SELECT sex, COUNT(DISTINCT patient_id) AS n_patients
FROM patients
WHERE patient_id IN (SELECT patient_id
FROM encounters
WHERE enc_type = 'AV' AND admit_date >= DATE '2023-01-01'
GROUP BY patient_id
HAVING COUNT(DISTINCT admit_date) >= 3)
AND patient_id NOT IN (SELECT patient_id
FROM encounters
WHERE dx_group = 98)
AND patient_id NOT IN (SELECT patient_id
FROM medications
WHERE drug_id IN (861, 2098))
GROUP BY sex ORDER BY sex;
