-- All-cause 2024 visits and charges of patients with J54.x, by setting.
-- weight: 2
SELECT enc_type, COUNT(*) AS visits, SUM(charge) AS total_charge, ROUND(AVG(charge), 0) AS mean_charge,
       ROUND(SUM(charge) / COUNT(DISTINCT patient_id), 0) AS per_patient
FROM encounters
WHERE admit_date BETWEEN '2024-01-01' AND '2024-12-31'
  AND patient_id IN (SELECT patient_id FROM encounters WHERE dx_code LIKE 'J54%' AND admit_date < '2025-01-01')
GROUP BY enc_type ORDER BY enc_type;
