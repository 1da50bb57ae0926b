-- New users of warfarin or a direct anticoagulant with prior fibrillation: bleeds and person-years
-- in the first year.
-- weight: 1
WITH first_rx AS (
  SELECT DISTINCT ON (patient_id) patient_id, drug_id, start_date AS t0 FROM medications WHERE drug_id IN (1799, 3036) ORDER BY patient_id, start_date, drug_id
), cohort AS (
  SELECT f.* FROM first_rx f WHERE EXISTS (SELECT 1 FROM encounters e WHERE e.patient_id = f.patient_id AND e.dx_group = 515 AND e.admit_date BETWEEN f.t0 - 365 AND f.t0)
), fu AS (
  SELECT c.*, (SELECT MIN(admit_date) FROM encounters e WHERE e.patient_id = c.patient_id AND e.dx_group = 402 AND e.admit_date > c.t0) AS bleed,
         LEAST(c.t0 + 365, DATE '2025-12-31', (SELECT MIN(death_date) FROM patients p WHERE p.patient_id = c.patient_id)) AS censor
  FROM cohort c)
SELECT drug_id, COUNT(*) AS n, COUNT(*) FILTER (WHERE bleed <= censor) AS bleeds, ROUND(SUM(LEAST(bleed, censor) - t0) / 365.25, 1) AS person_years
FROM fu WHERE censor > t0 GROUP BY drug_id ORDER BY drug_id;
