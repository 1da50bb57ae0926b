-- Trial funnel: group 4 diagnosis, aged 40 to 80 and alive, on drug 28, no admission in the last six months.
-- weight: 2
WITH dx AS (
  SELECT DISTINCT patient_id FROM encounters WHERE dx_group = 4 AND admit_date >= DATE '2022-01-01'
), aged AS (
  SELECT p.patient_id FROM patients p JOIN dx ON dx.patient_id = p.patient_id
  GROUP BY p.patient_id
  HAVING 2026 - MAX(p.birth_year) BETWEEN 40 AND 80 AND COUNT(p.death_date) = 0
), treated AS (
  SELECT a.patient_id FROM aged a
  WHERE EXISTS (SELECT 1 FROM medications m WHERE m.patient_id = a.patient_id AND m.drug_id = 28 AND m.start_date >= DATE '2022-01-01')
), no_admit AS (
  SELECT t.patient_id FROM treated t
  WHERE NOT EXISTS (SELECT 1 FROM encounters e WHERE e.patient_id = t.patient_id AND e.enc_type = 'IP' AND e.admit_date >= DATE '2026-07-01')
)
SELECT '1 diagnosed' AS step, COUNT(*) AS n FROM dx
UNION ALL SELECT '2 aged 40-80, alive', COUNT(*) FROM aged
UNION ALL SELECT '3 on background therapy', COUNT(*) FROM treated
UNION ALL SELECT '4 no recent admission', COUNT(*) FROM no_admit
ORDER BY step;
