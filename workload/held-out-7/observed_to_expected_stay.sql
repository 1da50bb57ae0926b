-- Observed against expected inpatient days by hospital, adjusted for diagnosis group.
-- weight: 1
WITH ip AS (
  SELECT hospital_id, dx_group, length_of_stay
  FROM encounters
  WHERE enc_type = 'IP' AND length_of_stay IS NOT NULL AND admit_date BETWEEN DATE '2023-01-01' AND DATE '2025-12-31'
), norm AS (
  SELECT dx_group, AVG(length_of_stay) AS expected_los FROM ip GROUP BY dx_group
)
SELECT ip.hospital_id, COUNT(*) AS stays, SUM(ip.length_of_stay) AS observed_days,
       ROUND(SUM(ip.length_of_stay) / SUM(norm.expected_los), 2) AS o_to_e
FROM ip JOIN norm ON norm.dx_group = ip.dx_group
GROUP BY ip.hospital_id
ORDER BY ip.hospital_id;
