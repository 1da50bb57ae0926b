-- How many different drugs did patients aged 65 or over receive in 2025?
-- weight: 5
WITH per_patient AS (
  SELECT m.patient_id, COUNT(DISTINCT m.drug_id) AS drugs
  FROM medications m
  WHERE EXTRACT(YEAR FROM m.start_date) = 2025
    AND EXISTS (SELECT 1 FROM patients p WHERE p.patient_id = m.patient_id AND p.birth_year <= 1960)
  GROUP BY m.patient_id
)
SELECT LEAST(drugs, 5) AS drugs_capped_at_5, COUNT(*) AS patients FROM per_patient GROUP BY 1 ORDER BY 1;
