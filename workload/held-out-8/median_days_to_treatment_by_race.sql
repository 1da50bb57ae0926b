-- What is the median time from a first group 1 diagnosis to drug 7 among those treated within a year, by race?
-- weight: 1
WITH dx AS (SELECT patient_id, MIN(admit_date) AS d0 FROM encounters WHERE dx_group = 1 GROUP BY patient_id),
t AS (SELECT dx.patient_id, MIN(m.start_date - dx.d0) AS wait_days FROM dx JOIN medications m ON m.patient_id = dx.patient_id
  WHERE m.drug_id = 7 AND m.start_date BETWEEN dx.d0 AND dx.d0 + 365 GROUP BY dx.patient_id)
SELECT p.race, COUNT(*) AS n, PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY wait_days) AS median_days
FROM t JOIN (SELECT DISTINCT patient_id, race FROM patients WHERE race IS NOT NULL) p ON p.patient_id = t.patient_id
GROUP BY p.race ORDER BY p.race;
