-- Vital status breakdown of people with COPD.
-- weight: 13
WITH dx AS (SELECT DISTINCT patient_id AS patient_num FROM encounters WHERE dx_code LIKE 'J34%')
SELECT 'Living' AS vital_status, COUNT(DISTINCT p.patient_id) AS item_count FROM patients p, dx WHERE p.patient_id = dx.patient_num AND p.death_date IS NULL
UNION ALL
SELECT 'Deceased', COUNT(DISTINCT p.patient_id) FROM patients p, dx WHERE p.patient_id = dx.patient_num AND p.death_date IS NOT NULL;
