-- Inpatients in a bed on the first day of each quarter of 2025, by site.
-- weight: 1
SELECT d.census_day, e.hospital_id, COUNT(DISTINCT e.patient_id) AS in_bed
FROM (VALUES (DATE '2025-01-01'), (DATE '2025-04-01'), (DATE '2025-07-01'), (DATE '2025-10-01')) AS d (census_day)
JOIN encounters e ON e.admit_date <= d.census_day AND e.admit_date + e.length_of_stay > d.census_day
WHERE e.enc_type = 'IP'
GROUP BY 1, 2 ORDER BY 1, 2;
