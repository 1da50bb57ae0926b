-- Of the people first seen in each year, how many came back one, two and three years later?
-- weight: 3
WITH f AS (SELECT patient_id, MIN(EXTRACT(YEAR FROM admit_date)) AS y0 FROM encounters GROUP BY patient_id)
SELECT y0, EXTRACT(YEAR FROM e.admit_date) - y0 AS years_on, COUNT(DISTINCT e.patient_id) AS n FROM f JOIN encounters e USING (patient_id)
WHERE y0 BETWEEN 2018 AND 2022 AND EXTRACT(YEAR FROM e.admit_date) - y0 <= 3 GROUP BY 1, 2 ORDER BY 1, 2;
