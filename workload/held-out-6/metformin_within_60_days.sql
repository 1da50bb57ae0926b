-- What share of newly diagnosed diabetes patients start metformin (drug 21) within 60 days?
-- weight: 2
WITH dx AS (
    SELECT patient_id, MIN(admit_date) AS index_date
    FROM encounters WHERE dx_group = 3 GROUP BY patient_id
)
SELECT COUNT(DISTINCT dx.patient_id) AS diagnosed,
       COUNT(DISTINCT m.patient_id) AS treated,
       ROUND(100.0 * COUNT(DISTINCT m.patient_id) / COUNT(DISTINCT dx.patient_id), 1) AS pct_treated
FROM dx
LEFT JOIN medications m
       ON m.patient_id = dx.patient_id AND m.drug_id = 21
      AND m.start_date BETWEEN dx.index_date AND dx.index_date + 60
WHERE dx.index_date BETWEEN DATE '2019-01-01' AND DATE '2025-12-31';
