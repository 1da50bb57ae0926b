-- For each chronic drug, what share of users filled it only once?
-- weight: 4
SELECT drug_id, COUNT(*) AS users, ROUND(AVG(CASE WHEN fills = 1 THEN 1.0 ELSE 0 END), 3) AS one_and_done
FROM (SELECT drug_id, patient_id, COUNT(DISTINCT start_date) AS fills FROM medications WHERE drug_id IN (861, 3335, 1714, 2567, 3036) GROUP BY drug_id, patient_id) u GROUP BY drug_id ORDER BY drug_id;
