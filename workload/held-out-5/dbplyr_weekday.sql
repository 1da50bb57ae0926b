-- weight: 5
-- Emergency visits and admissions for group 402, by day of the week.
SELECT "wday", "enc_type", COUNT(*) AS "n"
FROM (
  SELECT "enc_type", EXTRACT('dow' FROM "admit_date") + 1 AS "wday"
  FROM "encounters"
  WHERE ("dx_group" = 402.0) AND ("enc_type" IN ('ED', 'IP'))
) AS "q01"
GROUP BY "wday", "enc_type"
ORDER BY "wday", "enc_type";
