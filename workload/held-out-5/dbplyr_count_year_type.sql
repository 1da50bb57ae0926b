-- weight: 5
-- Group 191 encounters by year and setting, 2019-2025.
SELECT "year", "enc_type", COUNT(*) AS "n"
FROM (
  SELECT "encounters".*, EXTRACT(year FROM "admit_date") AS "year"
  FROM "encounters"
  WHERE ("dx_group" = 191.0)
) AS "q01"
WHERE ("year" BETWEEN 2019.0 AND 2025.0)
GROUP BY "year", "enc_type"
ORDER BY "year", "enc_type";
