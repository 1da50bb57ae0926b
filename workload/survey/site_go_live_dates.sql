-- How many people with diabetes were seen at each pilot hospital after its own go-live date?
-- weight: 10
WITH golive (hospital_id, live) AS (VALUES (8, DATE '2023-01-15'), (15, DATE '2023-07-01'), (4, DATE '2024-01-08'), (11, DATE '2024-06-03'))
SELECT g.hospital_id, COUNT(DISTINCT e.patient_id) AS n FROM encounters e JOIN golive g ON g.hospital_id = e.hospital_id AND e.admit_date >= g.live WHERE e.dx_group = 309 GROUP BY g.hospital_id ORDER BY 1;
