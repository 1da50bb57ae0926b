-- Among recent hypertension patients, how many would each exclusion criterion remove?
-- weight: 2
WITH flags AS (
  SELECT patient_id,
         BOOL_OR(dx_group = 1 AND admit_date >= DATE '2025-07-01') AS htn,
         BOOL_OR(dx_group = 12) AS ckd,
         BOOL_OR(dx_group = 19 AND admit_date >= DATE '2026-01-01') AS recent_stroke,
         BOOL_OR(dx_group BETWEEN 40 AND 47 AND admit_date >= DATE '2022-01-01') AS cancer
  FROM encounters GROUP BY patient_id
)
SELECT COUNT(*) AS included,
       COUNT(*) FILTER (WHERE ckd) AS lost_to_ckd,
       COUNT(*) FILTER (WHERE recent_stroke) AS lost_to_stroke,
       COUNT(*) FILTER (WHERE cancer) AS lost_to_cancer,
       COUNT(*) FILTER (WHERE NOT (ckd OR recent_stroke OR cancer)) AS remaining
FROM flags WHERE htn;
