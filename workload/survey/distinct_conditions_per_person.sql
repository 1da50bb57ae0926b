-- How many different diagnosis groups does a person have?
-- weight: 3
WITH rawData AS (SELECT patient_id AS person_id, COUNT(DISTINCT dx_group) AS count_value FROM encounters GROUP BY patient_id),
statsView AS (SELECT count_value, COUNT(*) AS total FROM rawData GROUP BY count_value),
priorStats AS (SELECT s.count_value, SUM(p.total) AS accumulated FROM statsView s JOIN statsView p ON p.count_value <= s.count_value GROUP BY s.count_value),
overallStats AS (SELECT AVG(1.0 * count_value) AS avg_value, COUNT(*) AS total FROM rawData)
SELECT o.total, o.avg_value, MIN(CASE WHEN p.accumulated >= .50 * o.total THEN count_value END) AS median_value, MIN(CASE WHEN p.accumulated >= .90 * o.total THEN count_value END) AS p90_value
FROM priorStats p CROSS JOIN overallStats o GROUP BY o.total, o.avg_value;
