-- How many people have depression and an SSRI, each within its own date range?
-- weight: 17
SELECT COUNT(DISTINCT f.patient_id) AS patient_num_count FROM medications f
WHERE f.drug_id IN (2567) AND f.start_date >= '2022-01-01 00:00:00'::timestamp
  AND f.patient_id IN (SELECT patient_id FROM encounters WHERE dx_code LIKE 'T58%' AND admit_date BETWEEN '2019-01-01' AND '2025-12-31' GROUP BY patient_id HAVING COUNT(*) >= 1);
