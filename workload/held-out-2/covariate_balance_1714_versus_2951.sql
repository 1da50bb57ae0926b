-- Baseline balance between starters of drugs 1714 and 2951: use of care, conditions and other drugs in the prior year.
-- weight: 1
WITH cohort AS (
    SELECT patient_id, drug_id AS arm, start_date AS d0
    FROM (SELECT patient_id, drug_id, start_date, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY start_date, drug_id) AS rn
          FROM medications WHERE drug_id IN (1714, 2951)) x
    WHERE rn = 1 AND start_date >= DATE '2016-01-01'
), visits AS (
    SELECT c.patient_id, COUNT(*) AS n_visits, COUNT(DISTINCT e.dx_group) AS n_conditions,
           MAX(CASE WHEN e.enc_type = 'IP' THEN 1 ELSE 0 END) AS admitted, MAX(CASE WHEN e.dx_group = 98 THEN 1 ELSE 0 END) AS dx98
    FROM cohort c JOIN encounters e ON e.patient_id = c.patient_id AND e.admit_date BETWEEN c.d0 - 365 AND c.d0 - 1 GROUP BY c.patient_id
), drugs AS (
    SELECT c.patient_id, COUNT(DISTINCT m.drug_id) AS n_drugs
    FROM cohort c JOIN medications m ON m.patient_id = c.patient_id AND m.start_date BETWEEN c.d0 - 365 AND c.d0 - 1 GROUP BY c.patient_id
)
SELECT c.arm, COUNT(*) AS n, ROUND(AVG(COALESCE(n_visits, 0)), 2) AS mean_visits, ROUND(STDDEV_SAMP(COALESCE(n_visits, 0)), 2) AS sd_visits,
       ROUND(AVG(COALESCE(n_conditions, 0)), 2) AS mean_conditions, ROUND(AVG(COALESCE(n_drugs, 0)), 2) AS mean_drugs,
       SUM(COALESCE(admitted, 0)) AS admitted, SUM(COALESCE(dx98, 0)) AS with_group_98
FROM cohort c LEFT JOIN visits v ON v.patient_id = c.patient_id LEFT JOIN drugs d ON d.patient_id = c.patient_id
GROUP BY c.arm ORDER BY c.arm;
