-- weight: 3
-- In which setting did patients first present with diagnosis 93?
SELECT "enc_type", COUNT(*) AS "n"
FROM (
  SELECT "patient_id", "enc_type"
  FROM (
    SELECT "encounters".*, ROW_NUMBER() OVER (PARTITION BY "patient_id" ORDER BY "admit_date", "enc_type") AS "col01"
    FROM "encounters" WHERE ("dx_group" = 93.0)
  ) AS "q01"
  WHERE ("col01" <= 1)
) AS "q02"
GROUP BY "enc_type" ORDER BY "enc_type";
