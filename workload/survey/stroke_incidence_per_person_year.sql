-- What is the incidence of first stroke per 1,000 person-years in each year from 2018 to 2024?
-- weight: 1
WITH obs AS (SELECT patient_id, MIN(admit_date) AS s, MAX(admit_date) AS e, MIN(CASE WHEN dx_group = 510 THEN admit_date END) AS ev FROM encounters GROUP BY patient_id),
yrs AS (SELECT y, MAKE_DATE(y::int, 1, 1) AS y0, MAKE_DATE(y::int, 12, 31) AS y1 FROM generate_series(2018, 2024) AS g (y))
SELECT y, COUNT(*) FILTER (WHERE ev BETWEEN y0 AND y1) AS strokes, ROUND(SUM(LEAST(e, ev, y1) - GREATEST(s, y0) + 1) / 365250.0, 3) AS thousand_person_years
FROM obs JOIN yrs ON s <= y1 AND COALESCE(ev, e) >= y0 GROUP BY y ORDER BY y;
