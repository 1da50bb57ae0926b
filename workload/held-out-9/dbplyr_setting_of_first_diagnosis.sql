-- In which care setting do patients get their first depression diagnosis?
-- weight: 1
SELECT "enc_type", COUNT(*) AS "n"
FROM (
  SELECT "encounters".*, ROW_NUMBER() OVER (PARTITION BY "patient_id" ORDER BY "admit_date", "encounter_id") AS "col01"
  FROM "encounters"
  WHERE ("dx_group" IN (13, 14))
) AS "q01"
WHERE ("col01" <= 1)
GROUP BY "enc_type"
ORDER BY "n" DESC, "enc_type";
