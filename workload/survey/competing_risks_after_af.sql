-- After a first fibrillation diagnosis, what comes first in each year: stroke, bleed, death or the
-- end of follow-up?
-- weight: 1
WITH i AS (SELECT patient_id, MIN(admit_date) AS t0 FROM encounters WHERE dx_group = 515 GROUP BY 1),
ev AS (SELECT patient_id, admit_date AS d, CASE dx_group WHEN 510 THEN 1 ELSE 2 END AS kind FROM encounters WHERE dx_group IN (510, 402)
       UNION ALL SELECT patient_id, death_date, 3 FROM patients WHERE death_date IS NOT NULL
       UNION ALL SELECT patient_id, DATE '2025-12-31', 4 FROM i),
f AS (SELECT ev.kind, ev.d - i.t0 AS days, ROW_NUMBER() OVER (PARTITION BY i.patient_id ORDER BY ev.d, ev.kind) AS rn FROM i JOIN ev ON ev.patient_id = i.patient_id AND ev.d > i.t0)
SELECT CEIL(days / 365.0) AS yr, kind, COUNT(*) AS n FROM f WHERE rn = 1 GROUP BY 1, 2 ORDER BY 1, 2;
