-- Group 309 patients by the number of hospitals they used in 2023 to 2025, with mean visits and providers.
-- weight: 3
SELECT "n_sites", COUNT(*) AS "n", ROUND(AVG("visits"), 1) AS "mean_visits", ROUND(AVG("providers"), 1) AS "mean_providers"
FROM (
  SELECT "patient_id", COUNT(DISTINCT "hospital_id") AS "n_sites", COUNT(*) AS "visits",
         COUNT(DISTINCT "provider_id") AS "providers", MAX(CASE WHEN ("dx_group" = 309) THEN 1 ELSE 0 END) AS "is_case"
  FROM "encounters" WHERE ("admit_date" BETWEEN '2023-01-01' AND '2025-12-31')
  GROUP BY "patient_id"
) "q01"
WHERE ("is_case" = 1)
GROUP BY "n_sites" ORDER BY "n_sites";
