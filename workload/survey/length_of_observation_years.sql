-- How many years of observation do people have?
-- weight: 3
SELECT 108 AS analysis_id, FLOOR((op_end - op_start) / 365.25) AS stratum_1, COUNT(DISTINCT person_id) AS count_value
FROM (SELECT patient_id AS person_id, MIN(admit_date) AS op_start, MAX(admit_date) AS op_end FROM encounters GROUP BY patient_id) op
GROUP BY FLOOR((op_end - op_start) / 365.25) ORDER BY 2;
