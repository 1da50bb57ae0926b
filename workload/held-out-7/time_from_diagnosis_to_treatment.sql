-- Median days from first group 3 diagnosis to the next fill of drug 21, by sex.
-- weight: 1
WITH dx AS (
  SELECT patient_id, MIN(admit_date) AS dx_date FROM encounters WHERE dx_group = 3 GROUP BY patient_id
), tx AS (
  SELECT dx.patient_id, MIN(m.start_date - dx.dx_date) AS days_to_rx
  FROM dx JOIN medications m ON m.patient_id = dx.patient_id
  WHERE m.drug_id = 21 AND m.start_date >= dx.dx_date
  GROUP BY dx.patient_id
)
SELECT s.sex, COUNT(*) AS treated,
       percentile_cont(0.5) WITHIN GROUP (ORDER BY tx.days_to_rx) AS median_days
FROM tx JOIN (SELECT DISTINCT patient_id, sex FROM patients) s ON s.patient_id = tx.patient_id
WHERE s.sex <> 'U'
GROUP BY s.sex
ORDER BY s.sex;
