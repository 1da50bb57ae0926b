-- Where do patients with diagnosis group 520 live (areas with at least 11 patients)?
-- weight: 5
SELECT zip3, COUNT(DISTINCT patient_id) AS patients
FROM patients
WHERE zip3 IS NOT NULL AND patient_id IN (SELECT patient_id FROM encounters WHERE dx_group = 520)
GROUP BY zip3
HAVING COUNT(DISTINCT patient_id) >= 11
ORDER BY patients DESC, zip3;
