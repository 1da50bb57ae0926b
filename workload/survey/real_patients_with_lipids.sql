-- How many people have high lipids, leaving out the known test records?
-- weight: 12
SELECT COUNT(DISTINCT patient_id) FROM encounters
WHERE (dx_code LIKE 'Y70%' OR dx_code LIKE 'Y74%') AND patient_id NOT IN (0, -1, 999999999);
