-- Which blood thinner was filled last before a first stroke?
-- weight: 3
SELECT COALESCE(CAST(drug AS VARCHAR), 'none') AS last_drug, COUNT(*) AS n FROM (
  SELECT (SELECT m.drug_id FROM medications m WHERE m.patient_id = s.patient_id AND m.drug_id IN (1799, 3036, 3505, 1884) AND m.start_date < s.d ORDER BY m.start_date DESC, m.drug_id LIMIT 1) AS drug
  FROM (SELECT patient_id, MIN(admit_date) AS d FROM encounters WHERE dx_group = 510 GROUP BY patient_id) s) t GROUP BY 1 ORDER BY 1;
