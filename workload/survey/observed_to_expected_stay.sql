-- What is each hospital's ratio of observed to expected stay, given its diagnoses?
-- weight: 3
WITH expected AS (SELECT dx_group, AVG(length_of_stay) AS los FROM encounters WHERE enc_type = 'IP' AND length_of_stay < 365 GROUP BY dx_group)
SELECT e.hospital_id, COUNT(*) AS stays, ROUND(SUM(e.length_of_stay) / SUM(x.los), 3) AS o_to_e
FROM encounters e JOIN expected x ON x.dx_group = e.dx_group WHERE e.enc_type = 'IP' AND e.length_of_stay < 365 GROUP BY e.hospital_id ORDER BY e.hospital_id;
