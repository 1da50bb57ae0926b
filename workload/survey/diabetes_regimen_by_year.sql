-- Each year, how many people took metformin alone, insulin alone, or both?
-- weight: 4
SELECT "year", CASE WHEN ("met" AND "ins") THEN 'both' WHEN ("met") THEN 'metformin' ELSE 'insulin' END AS "regimen", COUNT(*) AS "n" FROM (
  SELECT "patient_id", EXTRACT(YEAR FROM "start_date") AS "year", BOOL_OR("drug_id" = 3335) AS "met", BOOL_OR("drug_id" = 477) AS "ins" FROM "medications" WHERE ("drug_id" IN (3335, 477)) GROUP BY 1, 2) "q01" GROUP BY 1, 2 ORDER BY 1, 2;
