-- The 30 pairs of diagnosis groups that most often share patients among 2024 inpatients, with their lift.
-- weight: 1
WITH pd AS (
    SELECT DISTINCT patient_id, dx_group FROM encounters
    WHERE admit_date BETWEEN DATE '2024-01-01' AND DATE '2024-12-31'
      AND patient_id IN (SELECT patient_id FROM encounters WHERE enc_type = 'IP' AND admit_date BETWEEN DATE '2024-01-01' AND DATE '2024-12-31')
), single AS (SELECT dx_group, COUNT(*) AS n FROM pd GROUP BY dx_group),
pairs AS (
    SELECT a.dx_group AS g1, b.dx_group AS g2, COUNT(*) AS n
    FROM pd a JOIN pd b ON b.patient_id = a.patient_id AND a.dx_group < b.dx_group GROUP BY 1, 2
)
SELECT g1, g2, p.n, ROUND(1.0 * p.n * t.total / (s1.n * s2.n), 2) AS lift
FROM pairs p JOIN single s1 ON s1.dx_group = g1 JOIN single s2 ON s2.dx_group = g2
CROSS JOIN (SELECT COUNT(DISTINCT patient_id) AS total FROM pd) t
ORDER BY p.n DESC, g1, g2 LIMIT 30;
