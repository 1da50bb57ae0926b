-- J54.x cases by rule met: one inpatient code, or two other codes at least 30 days apart.
-- weight: 3
WITH s AS (
    SELECT patient_id, COUNT(*) FILTER (WHERE enc_type = 'IP') AS ip,
           MAX(admit_date) FILTER (WHERE enc_type <> 'IP') - MIN(admit_date) FILTER (WHERE enc_type <> 'IP') AS spread
    FROM encounters WHERE dx_code LIKE 'J54%' GROUP BY patient_id
)
SELECT CASE WHEN ip > 0 AND spread >= 30 THEN 'both' WHEN ip > 0 THEN 'inpatient'
            WHEN spread >= 30 THEN 'outpatient' ELSE 'unconfirmed' END AS rule_met, COUNT(*) AS n
FROM s GROUP BY 1 ORDER BY 1;
