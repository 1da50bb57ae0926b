-- How many people with schizophrenia had any visit in the last 18 months?
-- weight: 12
WITH cohort AS (SELECT DISTINCT patient_id FROM encounters WHERE dx_group = 181),
     active AS (SELECT DISTINCT patient_id FROM encounters WHERE admit_date >= DATE '2025-12-31' - INTERVAL '18 months')
SELECT COUNT(*) FROM cohort JOIN active USING (patient_id);
