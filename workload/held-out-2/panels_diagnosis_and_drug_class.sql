-- Panel query: O66.x or O46.x, and any drug of the class, at any time.
-- weight: 5
SELECT COUNT(DISTINCT patient_num) AS patient_num_count
FROM (
    SELECT f.patient_id AS patient_num FROM encounters f WHERE f.dx_code LIKE 'O66%' OR f.dx_code LIKE 'O46%'
    INTERSECT
    SELECT f.patient_id FROM medications f WHERE f.drug_id IN (3335, 477, 3420, 562)
) t;
