-- For how many people is the most recent anticoagulant warfarin?
-- weight: 10
WITH ranked AS (SELECT patient_id, drug_id, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY start_date DESC, drug_id DESC) AS rn FROM medications WHERE drug_id IN (1799, 3036))
SELECT COUNT(*) FROM ranked WHERE rn = 1 AND drug_id = 1799;
