-- weight: 5
-- Registrations with missing race, ZIP or sex, by hospital.
SELECT
  "hospital_id",
  COUNT(*) AS "n",
  SUM(CAST(("race" IS NULL) AS INTEGER)) AS "race_na",
  SUM(CAST(("zip3" IS NULL) AS INTEGER)) AS "zip3_na",
  SUM(CASE WHEN ("sex" = 'U') THEN 1.0 WHEN NOT ("sex" = 'U') THEN 0.0 END) AS "sex_unknown"
FROM "patients"
GROUP BY "hospital_id"
ORDER BY "hospital_id";
