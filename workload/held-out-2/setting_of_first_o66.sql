-- In which care setting is O66.x first recorded, and what share does each setting have?
-- weight: 3
SELECT "enc_type", "n", ROUND(100.0 * "n" / SUM("n") OVER (), 1) AS "pct"
FROM (
  SELECT "enc_type", COUNT(*) AS "n"
  FROM (
    SELECT "encounters".*, ROW_NUMBER() OVER (PARTITION BY "patient_id" ORDER BY "admit_date", "encounter_id", "enc_type") AS "col01"
    FROM "encounters" WHERE ("dx_code" LIKE 'O66%')
  ) "q01"
  WHERE ("col01" = 1)
  GROUP BY "enc_type"
) "q02"
ORDER BY "enc_type";
