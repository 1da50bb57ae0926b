-- Incidence of group 412 per 1,000 person-years after a first group 98 diagnosis, censored at the last visit.
-- weight: 2
WITH p AS (
    SELECT patient_id, MIN(admit_date) FILTER (WHERE dx_group = 98) AS entry,
           MIN(admit_date) FILTER (WHERE dx_group = 412) AS outcome, MAX(admit_date) AS last_seen
    FROM encounters WHERE admit_date BETWEEN DATE '2011-01-01' AND DATE '2025-12-31' GROUP BY patient_id
)
SELECT COUNT(*) AS at_risk, COUNT(outcome) AS events,
       ROUND(SUM(COALESCE(outcome, last_seen) - entry) / 365.25, 1) AS person_years,
       ROUND(1000 * 365.25 * COUNT(outcome) / NULLIF(SUM(COALESCE(outcome, last_seen) - entry), 0), 1) AS rate
FROM p WHERE entry IS NOT NULL AND (outcome IS NULL OR outcome > entry);
