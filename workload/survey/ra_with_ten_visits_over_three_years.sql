-- How many people with rheumatoid arthritis have a rich record: ten visit days over three years or
-- more?
-- weight: 10
SELECT COUNT(*) AS "n" FROM (
  SELECT "patient_id", COUNT(DISTINCT "admit_date") AS "days", (MAX("admit_date") - MIN("admit_date")) / 365.25 AS "years", SUM(CAST("dx_group" = 83.0 AS INTEGER)) AS "ra" FROM "encounters" GROUP BY "patient_id") "q01"
WHERE ("ra" > 0.0) AND ("days" >= 10.0) AND ("years" >= 3.0);
