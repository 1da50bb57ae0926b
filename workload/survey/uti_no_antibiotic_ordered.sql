-- How many urinary infection visits have no medication linked to them?
-- weight: 10
SELECT COUNT(*) FROM encounters WHERE dx_group = 191 AND encounter_id NOT IN (SELECT encounter_id FROM medications WHERE encounter_id IS NOT NULL);
