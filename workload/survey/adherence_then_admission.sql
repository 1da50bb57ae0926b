-- Days covered by an antihypertensive in the first year, without double counting, against
-- admissions in the second.
-- weight: 1
WITH f AS (SELECT patient_id, start_date, MAX(COALESCE(days_supply, 30)) AS supply FROM medications WHERE drug_id IN (861, 2098) GROUP BY 1, 2),
w AS (SELECT *, FIRST_VALUE(start_date) OVER (PARTITION BY patient_id ORDER BY start_date) AS t0, LEAD(start_date, 1, DATE '2099-01-01') OVER (PARTITION BY patient_id ORDER BY start_date) AS nxt FROM f),
pdc AS (SELECT patient_id, t0, SUM(LEAST(start_date + supply, nxt, t0 + 365) - start_date) / 365.0 AS pdc FROM w WHERE start_date < t0 + 365 AND t0 < '2024-01-01' GROUP BY 1, 2)
SELECT CASE WHEN pdc >= 0.8 THEN 'high' WHEN pdc >= 0.4 THEN 'middle' ELSE 'low' END AS adherence, COUNT(DISTINCT p.patient_id) AS people, COUNT(e.encounter_id) AS admissions
FROM pdc p LEFT JOIN encounters e ON e.patient_id = p.patient_id AND e.enc_type = 'IP' AND e.admit_date BETWEEN p.t0 + 365 AND p.t0 + 729 GROUP BY 1 ORDER BY 1;
