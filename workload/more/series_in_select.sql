WITH y AS (SELECT unnest(ARRAY[2019, 2020, 2021]) AS yr) SELECT yr, count(DISTINCT patient_id) FROM y LEFT JOIN encounters ON year(admit_date) = yr GROUP BY 1 ORDER BY 1
-- In PostgreSQL: WITH y AS (SELECT unnest(ARRAY[2019, 2020, 2021]) AS yr) SELECT yr, count(DISTINCT patient_id) FROM y LEFT JOIN encounters ON extract(year FROM admit_date) = yr GROUP BY 1 ORDER BY 1
