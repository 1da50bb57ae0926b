-- weight: 2
-- In which setting, and at what mean age, is group 515 first diagnosed?
SELECT "enc_type", COUNT(*) AS "n", ROUND(CAST(AVG(EXTRACT(year FROM "admit_date") - "birth_year") AS NUMERIC(24, 10)), 1) AS "mean_age"
FROM (
  SELECT "LHS".*, "birth_year"
  FROM (
    SELECT "patient_id", "admit_date", "enc_type"
    FROM (
      SELECT "encounters".*, ROW_NUMBER() OVER (PARTITION BY "patient_id" ORDER BY "admit_date", "enc_type") AS "col01"
      FROM "encounters"
      WHERE ("dx_group" = 515.0)
    ) AS "q01"
    WHERE ("col01" <= 1)
  ) AS "LHS"
  LEFT JOIN (
    SELECT "patient_id", MIN("birth_year") AS "birth_year" FROM "patients" GROUP BY "patient_id"
  ) AS "RHS" ON ("LHS"."patient_id" = "RHS"."patient_id")
) AS "q02"
GROUP BY "enc_type"
ORDER BY "enc_type";
