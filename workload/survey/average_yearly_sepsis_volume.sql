-- How many people with sepsis does each hospital see in an average year?
-- weight: 11
SELECT "hospital_id", ROUND(AVG("n"), 1) AS "per_year" FROM (SELECT "hospital_id", EXTRACT(YEAR FROM "admit_date") AS "y", COUNT(DISTINCT "patient_id") AS "n" FROM "encounters"
  WHERE ("dx_group" = 186.0) AND ("admit_date" BETWEEN '2021-01-01' AND '2025-12-31') GROUP BY 1, 2) "q01" GROUP BY "hospital_id" ORDER BY "hospital_id";
