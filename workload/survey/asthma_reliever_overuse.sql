-- How many people filled three or more reliever inhalers in a calendar year, by year?
-- weight: 12
SELECT "year", COUNT(*) AS "n" FROM (
  SELECT "patient_id", "year", COUNT(*) AS "fills" FROM (SELECT "medications".*, EXTRACT(YEAR FROM "start_date") AS "year" FROM "medications" WHERE ("drug_id" = 93.0)) "q01" GROUP BY "patient_id", "year") "q01"
WHERE ("fills" > 2.0) GROUP BY "year" ORDER BY "year";
