-- weight: 2
-- Median and quartiles of inpatient stay in 2023-2025, by diagnosis chapter.
SELECT "chapter", COUNT(*) AS "n",
  PERCENTILE_CONT(0.25) WITHIN GROUP (ORDER BY "length_of_stay") AS "q1",
  PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY "length_of_stay") AS "median",
  PERCENTILE_CONT(0.75) WITHIN GROUP (ORDER BY "length_of_stay") AS "q3"
FROM (
  SELECT "encounters".*, SUBSTR("dx_code", 1, 1) AS "chapter"
  FROM "encounters"
  WHERE ("enc_type" = 'IP') AND (NOT(("length_of_stay" IS NULL))) AND ("admit_date" BETWEEN '2023-01-01'::date AND '2025-12-31'::date)
) AS "q01"
GROUP BY "chapter"
HAVING (COUNT(*) >= 11.0)
ORDER BY "chapter";
