-- Self-controlled screen: the 25 diagnosis groups with the largest excess of acute visits in the 60 days after starting drug 477.
-- weight: 1
WITH idx AS (SELECT patient_id, MIN(start_date) AS d0 FROM medications WHERE drug_id = 477 GROUP BY patient_id),
windows AS (
    SELECT patient_id, 'risk' AS win, d0 + 1 AS lo, d0 + 60 AS hi FROM idx
    UNION ALL
    SELECT patient_id, 'control', d0 - 120, d0 - 61 FROM idx
), counted AS (
    SELECT e.dx_group, COUNT(DISTINCT e.patient_id) FILTER (WHERE w.win = 'risk') AS in_risk,
           COUNT(DISTINCT e.patient_id) FILTER (WHERE w.win = 'control') AS in_control
    FROM windows w JOIN encounters e ON e.patient_id = w.patient_id AND e.admit_date BETWEEN w.lo AND w.hi
    WHERE e.enc_type IN ('ED', 'IP') GROUP BY e.dx_group
)
SELECT dx_group, in_risk, in_control, ROUND((in_risk + 0.5) / (in_control + 0.5), 2) AS ratio
FROM counted ORDER BY in_risk - in_control DESC, dx_group LIMIT 25;
