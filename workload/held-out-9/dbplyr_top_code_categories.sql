-- What are the 30 most common three-character diagnosis categories in emergency visits since 2025?
-- weight: 1
SELECT "category", COUNT(*) AS "n"
FROM (
  SELECT "encounters".*, SUBSTR("dx_code", 1, 3) AS "category"
  FROM "encounters"
  WHERE ("enc_type" = 'ED') AND ("admit_date" >= CAST('2025-01-01' AS DATE))
) AS "q01"
GROUP BY "category"
ORDER BY "n" DESC, "category"
LIMIT 30;
