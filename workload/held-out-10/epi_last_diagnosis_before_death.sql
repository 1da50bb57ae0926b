-- What was the diagnosis at the last encounter of those who died in 2025?
-- weight: 1
WITH ranked AS (
  SELECT e.patient_id, e.dx_group, ROW_NUMBER() OVER (PARTITION BY e.patient_id ORDER BY e.admit_date DESC, e.encounter_id DESC) AS rn
  FROM encounters e JOIN (SELECT patient_id, MIN(death_date) AS death_date FROM patients WHERE death_date IS NOT NULL GROUP BY patient_id) d
    ON d.patient_id = e.patient_id
  WHERE d.death_date BETWEEN '2025-01-01' AND '2025-12-31' AND e.admit_date <= d.death_date)
SELECT dx_group, COUNT(*) AS decedents FROM ranked WHERE rn = 1 GROUP BY dx_group ORDER BY decedents DESC, dx_group LIMIT 15;
