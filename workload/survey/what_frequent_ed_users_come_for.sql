-- What do people with five or more emergency visits come for?
-- weight: 4
WITH heavy AS (SELECT patient_id FROM encounters WHERE enc_type = 'ED' AND admit_date >= '2023-01-01' GROUP BY patient_id HAVING COUNT(*) BETWEEN 5 AND 200)
SELECT e.dx_group, COUNT(*) AS visits, COUNT(DISTINCT e.patient_id) AS people FROM encounters e JOIN heavy h ON h.patient_id = e.patient_id WHERE e.enc_type = 'ED' AND e.admit_date >= '2023-01-01' GROUP BY e.dx_group ORDER BY visits DESC, e.dx_group LIMIT 12;
