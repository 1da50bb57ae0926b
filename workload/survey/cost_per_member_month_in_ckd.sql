-- What are charges per person-month after a first kidney disease code?
-- weight: 3
WITH x AS (SELECT patient_id, admit_date, charge, MIN(CASE WHEN dx_group = 407 THEN admit_date END) OVER (PARTITION BY patient_id) AS dx FROM encounters WHERE admit_date <= '2025-12-31'),
p AS (SELECT patient_id, SUM(charge) AS cost, GREATEST(MAX(admit_date) - MIN(dx), 30) / 30.0 AS months FROM x WHERE admit_date >= dx GROUP BY patient_id)
SELECT COUNT(*) AS people, ROUND(SUM(cost) / SUM(months), 2) AS pmpm FROM p;
