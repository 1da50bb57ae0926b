-- Kaplan-Meier survival by 90-day interval after a first group 309 admission.
-- weight: 1
WITH idx AS (
    SELECT patient_id, MIN(admit_date) AS t0 FROM encounters
    WHERE enc_type = 'IP' AND dx_group = 309 AND admit_date BETWEEN DATE '2015-01-01' AND DATE '2025-12-31' GROUP BY patient_id
), times AS (
    SELECT FLOOR((COALESCE(d.dod, DATE '2025-12-31') - i.t0) / 90.0) AS period, CASE WHEN d.dod IS NULL THEN 0 ELSE 1 END AS died
    FROM idx i
    LEFT JOIN (SELECT patient_id, MIN(death_date) AS dod FROM patients WHERE death_date <= DATE '2025-12-31' GROUP BY patient_id) d USING (patient_id)
    WHERE d.dod IS NULL OR d.dod >= i.t0
), risk AS (
    SELECT period, SUM(died) AS deaths, SUM(COUNT(*)) OVER (ORDER BY period DESC) AS at_risk FROM times GROUP BY period
)
SELECT period, at_risk, deaths, ROUND(EXP(SUM(LN(1 - 1.0 * deaths / at_risk)) OVER (ORDER BY period)), 4) AS survival
FROM risk WHERE period < 20 AND deaths < at_risk ORDER BY period;
