-- How do each hospital's bed days compare with those expected from its diagnosis mix?
WITH ip AS (
  SELECT hospital_id, dx_group, length_of_stay FROM encounters
  WHERE enc_type = 'IP' AND length_of_stay BETWEEN 0 AND 180 AND admit_date BETWEEN '2021-01-01' AND '2025-12-31'
), norm AS (SELECT dx_group, AVG(length_of_stay) AS expected FROM ip GROUP BY dx_group)
SELECT ip.hospital_id, COUNT(*) AS stays, SUM(ip.length_of_stay) AS observed_days,
       ROUND((SUM(ip.length_of_stay) / NULLIF(SUM(norm.expected), 0))::numeric, 3) AS oe_ratio
FROM ip JOIN norm ON norm.dx_group = ip.dx_group
GROUP BY ip.hospital_id
ORDER BY ip.hospital_id;
