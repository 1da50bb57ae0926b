-- In which week after discharge do readmissions within 90 days happen?
-- weight: 3
SELECT CEIL("gap" / 7.0) AS "week", COUNT(*) AS "n" FROM (SELECT LEAD("admit_date", 1, NULL) OVER (PARTITION BY "patient_id" ORDER BY "admit_date", "length_of_stay") - ("admit_date" + "length_of_stay") AS "gap"
  FROM (SELECT DISTINCT "patient_id", "admit_date", "length_of_stay" FROM "encounters" WHERE ("enc_type" = 'IP') AND (NOT(("length_of_stay" IS NULL)))) "q01") "q01" WHERE ("gap" BETWEEN 1.0 AND 90.0) GROUP BY 1 ORDER BY 1;
