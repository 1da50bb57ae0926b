-- Table 1 for patients with group 1, by whether they ever received drug 7.
-- weight: 1
WITH demo AS (
  SELECT patient_id, birth_year, sex, race,
         ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY hospital_id) AS rn
  FROM patients
), cohort AS (
  SELECT patient_id, MIN(admit_date) AS index_date FROM encounters WHERE dx_group = 1 GROUP BY patient_id
), exposed AS (
  SELECT DISTINCT patient_id FROM medications WHERE drug_id = 7
)
SELECT CASE WHEN x.patient_id IS NULL THEN 'unexposed' ELSE 'exposed' END AS arm,
       COUNT(*) AS n,
       ROUND(AVG(EXTRACT(YEAR FROM c.index_date) - d.birth_year), 1) AS mean_age,
       ROUND(STDDEV_SAMP(EXTRACT(YEAR FROM c.index_date) - d.birth_year), 1) AS sd_age,
       COUNT(*) FILTER (WHERE d.sex = 'F') AS female,
       COUNT(*) FILTER (WHERE d.race = 'white') AS white,
       COUNT(*) FILTER (WHERE d.race = 'black') AS black
FROM cohort c
JOIN demo d ON d.patient_id = c.patient_id AND d.rn = 1
LEFT JOIN exposed x ON x.patient_id = c.patient_id
GROUP BY 1
ORDER BY 1;
