-- How many days of antibiotics are supplied per thousand visits, by month of 2025?
-- weight: 3
WITH a AS (SELECT EXTRACT(YEAR FROM start_date) * 100 + EXTRACT(MONTH FROM start_date) AS ym, SUM(days_supply) AS dot FROM medications WHERE drug_id IN (1031, 2268, 263, 1500, 348, 1585) GROUP BY 1),
v AS (SELECT EXTRACT(YEAR FROM admit_date) * 100 + EXTRACT(MONTH FROM admit_date) AS ym, COUNT(*) AS n FROM encounters GROUP BY 1)
SELECT ym, ROUND(1000.0 * dot / n, 1) AS per_1000 FROM a JOIN v USING (ym) WHERE ym BETWEEN 202501 AND 202512 ORDER BY ym;
