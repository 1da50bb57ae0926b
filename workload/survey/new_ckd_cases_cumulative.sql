-- How many new kidney disease cases were there each year, and in total so far?
-- weight: 4
SELECT yr, COUNT(*) AS new_cases, SUM(COUNT(*)) OVER (ORDER BY yr) AS cumulative
FROM (SELECT patient_id, EXTRACT(YEAR FROM MIN(admit_date)) AS yr FROM encounters WHERE dx_group = 407 GROUP BY patient_id) f GROUP BY yr ORDER BY yr;
