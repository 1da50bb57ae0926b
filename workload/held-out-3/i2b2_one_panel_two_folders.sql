-- weight: 8
-- How many patients have a Y70 or a J54 code?
SELECT COUNT(DISTINCT patient_num) AS patient_num_count
FROM (SELECT f.patient_id AS patient_num
FROM encounters f
WHERE f.dx_code LIKE 'Y70%'
GROUP BY f.patient_id
UNION ALL SELECT f.patient_id
FROM encounters f
WHERE f.dx_code LIKE 'J54%'
GROUP BY f.patient_id) t;
