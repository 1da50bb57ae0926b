-- Persons at risk, time at risk and cases for two drugs and three outcomes.
-- weight: 1
WITH T AS (SELECT drug_id AS target_id, patient_id AS subject_id, MIN(start_date) + 1 AS s, MIN(start_date) + 365 AS e FROM medications WHERE drug_id IN (861, 2098) GROUP BY drug_id, patient_id),
ids AS (SELECT 299 AS outcome_id UNION ALL SELECT 510 UNION ALL SELECT 304),
O AS (SELECT dx_group AS outcome_id, patient_id AS subject_id, MIN(admit_date) AS d FROM encounters WHERE dx_group IN (299, 510, 304) GROUP BY dx_group, patient_id)
SELECT T.target_id, ids.outcome_id, COUNT(*) AS person_count, SUM(CASE WHEN O.d <= T.e THEN O.d ELSE T.e END - T.s) AS time_at_risk, SUM(CASE WHEN O.d <= T.e THEN 1 ELSE 0 END) AS cases
FROM T CROSS JOIN ids LEFT JOIN O ON O.subject_id = T.subject_id AND O.outcome_id = ids.outcome_id WHERE O.d IS NULL OR O.d >= T.s GROUP BY T.target_id, ids.outcome_id ORDER BY 1, 2;
