-- Age-standardised yearly incidence of group 201 per 1,000 patients under observation, 2018 to 2024.
-- weight: 1
WITH obs AS (
    SELECT patient_id, MIN(admit_date) AS first_seen, MAX(admit_date) AS last_seen,
           MIN(CASE WHEN dx_group = 201 THEN admit_date END) AS onset
    FROM encounters GROUP BY patient_id
), born AS (SELECT patient_id, MAX(birth_year) AS birth_year FROM patients GROUP BY patient_id),
cells AS (
    SELECT y.yr, CASE WHEN y.yr - b.birth_year < 40 THEN 1 WHEN y.yr - b.birth_year < 65 THEN 2 ELSE 3 END AS band,
           COUNT(*) AS at_risk, SUM(CASE WHEN EXTRACT(YEAR FROM o.onset) = y.yr THEN 1 ELSE 0 END) AS cases
    FROM obs o JOIN born b USING (patient_id)
    JOIN generate_series(2018, 2024) AS y (yr) ON EXTRACT(YEAR FROM o.first_seen) < y.yr AND EXTRACT(YEAR FROM o.last_seen) >= y.yr
    WHERE o.onset IS NULL OR EXTRACT(YEAR FROM o.onset) >= y.yr
    GROUP BY 1, 2
)
SELECT yr, SUM(at_risk) AS at_risk, SUM(cases) AS cases, ROUND(SUM(1000.0 * w * cases / at_risk), 2) AS standardised_rate
FROM cells JOIN (VALUES (1, 0.52), (2, 0.31), (3, 0.17)) AS std (band, w) USING (band)
GROUP BY yr ORDER BY yr;
