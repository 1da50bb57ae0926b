-- How does each hospital's length of stay compare with what its case mix predicts?
-- weight: 1
WITH stays AS (
    SELECT hospital_id, dx_group, length_of_stay
    FROM encounters
    WHERE enc_type = 'IP' AND length_of_stay IS NOT NULL AND admit_date >= DATE '2023-01-01'
), norms AS (
    SELECT dx_group, AVG(length_of_stay) AS expected_los FROM stays GROUP BY dx_group
)
SELECT s.hospital_id, COUNT(*) AS stays, SUM(s.length_of_stay) AS observed_days,
       ROUND(SUM(s.length_of_stay) / SUM(n.expected_los), 3) AS oe_ratio
FROM stays s JOIN norms n ON n.dx_group = s.dx_group
GROUP BY s.hospital_id
ORDER BY s.hospital_id;
