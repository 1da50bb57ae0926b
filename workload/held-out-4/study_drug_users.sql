-- weight: 8
-- How many users and fills has each of five study drugs had since 2021?
SELECT drug_id, COUNT(DISTINCT patient_id) AS users, COUNT(*) AS fills FROM medications
WHERE drug_id IN (861, 2098, 3335, 477, 1714) AND start_date >= DATE '2021-01-01'
GROUP BY 1 ORDER BY 1;
