-- How many inpatients were in a bed on the first day of each quarter of 2024?
-- weight: 3
SELECT d.census_day, COUNT(*) AS occupied
FROM (VALUES (DATE '2024-01-01'), (DATE '2024-04-01'), (DATE '2024-07-01'), (DATE '2024-10-01')) AS d (census_day)
JOIN encounters e ON e.admit_date <= d.census_day AND e.admit_date + e.length_of_stay > d.census_day WHERE e.enc_type = 'IP' GROUP BY d.census_day ORDER BY d.census_day;
