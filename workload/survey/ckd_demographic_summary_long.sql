-- Counts of people with kidney disease by sex and by race, as one long table.
-- weight: 12
WITH c AS (SELECT p.* FROM patients p WHERE p.patient_id IN (SELECT patient_id FROM encounters WHERE dx_group = 407 AND enc_type <> 'TH'))
SELECT 'sex' AS characteristic, sex AS category, COUNT(DISTINCT patient_id) AS n FROM c GROUP BY sex
UNION ALL SELECT 'race', COALESCE(race, 'missing'), COUNT(DISTINCT patient_id) FROM c GROUP BY race
UNION ALL SELECT 'total', 'all', COUNT(DISTINCT patient_id) FROM c ORDER BY 1, 2;
