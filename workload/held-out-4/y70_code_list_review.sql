-- weight: 4
-- Which 20 Y70 codes cover the most patients?
SELECT dx_code, COUNT(DISTINCT patient_id) AS pts, COUNT(*) AS visits FROM encounters
WHERE dx_code LIKE 'Y70%' GROUP BY dx_code ORDER BY pts DESC, dx_code LIMIT 20;
