-- Of patients seen for group 2 in 2024, how many have not been seen anywhere since, by hospital?
-- weight: 1
SELECT c.hospital_id, COUNT(*) AS cohort,
       SUM(CASE WHEN l.last_seen < DATE '2025-01-01' THEN 1 ELSE 0 END) AS not_seen_since
FROM (SELECT DISTINCT patient_id, hospital_id FROM encounters
      WHERE dx_group = 2 AND admit_date BETWEEN DATE '2024-01-01' AND DATE '2024-12-31') c
JOIN (SELECT patient_id, MAX(admit_date) AS last_seen FROM encounters GROUP BY patient_id) l
  ON l.patient_id = c.patient_id
GROUP BY c.hospital_id
ORDER BY c.hospital_id;
