-- Of people with high lipids before 2020, how many had an infarction, a stroke or died in the next
-- five years?
-- weight: 12
WITH base AS (SELECT DISTINCT patient_id FROM encounters WHERE dx_group = 520 AND admit_date < '2020-01-01'),
mace AS (SELECT patient_id, admit_date AS dt FROM encounters WHERE dx_group IN (299, 510) UNION ALL SELECT patient_id, death_date FROM patients WHERE death_date IS NOT NULL)
SELECT COUNT(DISTINCT b.patient_id) AS cohort, COUNT(DISTINCT m.patient_id) AS events FROM base b LEFT JOIN mace m ON m.patient_id = b.patient_id AND m.dt BETWEEN '2020-01-01' AND '2024-12-31';
