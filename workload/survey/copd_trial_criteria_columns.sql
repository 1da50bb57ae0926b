-- Among people with COPD, how many meet each criterion of the trial, and all of them?
-- weight: 10
WITH f AS (
  SELECT c.patient_id,
         c.patient_id IN (SELECT patient_id FROM patients WHERE birth_year <= 1985) AS age_ok,
         EXISTS (SELECT 1 FROM medications m WHERE m.patient_id = c.patient_id AND m.drug_id = 178) AS on_lama,
         EXISTS (SELECT 1 FROM encounters x WHERE x.patient_id = c.patient_id AND x.dx_group = 304) AS has_hf
  FROM (SELECT DISTINCT patient_id FROM encounters WHERE dx_group = 196) c)
SELECT COUNT(*) AS copd, COUNT(*) FILTER (WHERE age_ok) AS age_ok, COUNT(*) FILTER (WHERE on_lama) AS on_lama,
       COUNT(*) FILTER (WHERE NOT has_hf) AS no_hf, COUNT(*) FILTER (WHERE age_ok AND on_lama AND NOT has_hf) AS eligible FROM f;
