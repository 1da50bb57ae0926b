-- Distribution of a weighted comorbidity score, from 2023 and 2024 codes, among patients admitted in 2024.
-- weight: 3
WITH weights (dx_group, points) AS (
    VALUES (98, 1), (309, 1), (520, 2), (201, 1), (412, 2), (515, 3), (191, 2), (397, 6)
), admitted AS (
    SELECT DISTINCT patient_id FROM encounters WHERE enc_type = 'IP' AND admit_date BETWEEN DATE '2024-01-01' AND DATE '2024-12-31'
), conditions AS (
    SELECT DISTINCT e.patient_id, w.dx_group, w.points
    FROM encounters e JOIN weights w ON w.dx_group = e.dx_group
    WHERE e.admit_date BETWEEN DATE '2023-01-01' AND DATE '2024-12-31'
)
SELECT LEAST(score, 6) AS score_band, COUNT(*) AS n
FROM (SELECT a.patient_id, COALESCE(SUM(c.points), 0) AS score
      FROM admitted a LEFT JOIN conditions c ON c.patient_id = a.patient_id GROUP BY a.patient_id) s
GROUP BY 1 ORDER BY 1;
