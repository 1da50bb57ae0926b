-- weight: 1
-- Quarterly prescribing and 30-day returns after emergency injury visits, at hospitals with and without a 2022 prescribing policy.
WITH "q01" AS (
  SELECT DISTINCT "patient_id", "hospital_id", "admit_date" AS "index_date"
  FROM "encounters"
  WHERE ("enc_type" = 'ED') AND ("dx_group" IN (412, 407, 402, 397)) AND ("admit_date" BETWEEN '2019-01-01'::date AND '2024-12-31'::date)
), "q02" AS (
  SELECT "patient_id", "start_date" FROM "medications" WHERE ("drug_id" IN (2567, 3804, 2652, 3889, 2737, 2822))
), "q03" AS (
  SELECT "q01"."patient_id", "hospital_id", "index_date",
    MAX(CASE WHEN (("start_date" - "index_date") BETWEEN 0.0 AND 7.0) THEN 1 ELSE 0 END) AS "prescribed",
    MAX(CASE WHEN (("index_date" - "start_date") BETWEEN 1.0 AND 180.0) THEN 1 ELSE 0 END) AS "prior_use"
  FROM "q01"
  LEFT JOIN "q02" ON ("q01"."patient_id" = "q02"."patient_id")
  GROUP BY "q01"."patient_id", "hospital_id", "index_date"
), "q04" AS (
  SELECT "q03"."patient_id", "hospital_id", "index_date", "prescribed", COUNT("admit_date") AS "n_returns"
  FROM "q03"
  LEFT JOIN (
    SELECT "patient_id", "admit_date" FROM "encounters" WHERE ("enc_type" IN ('ED', 'IP'))
  ) AS "RHS" ON ("q03"."patient_id" = "RHS"."patient_id" AND "index_date" < "admit_date" AND "index_date" + 30 >= "admit_date")
  WHERE ("prior_use" = 0.0)
  GROUP BY "q03"."patient_id", "hospital_id", "index_date", "prescribed"
), "q05" AS (
  SELECT "q04".*, "hospital_id" IN (8, 4, 7, 10) AS "policy_site", CAST(DATE_TRUNC('quarter', "index_date") AS DATE) AS "quarter"
  FROM "q04"
)
SELECT "policy_site", "quarter", COUNT(*) AS "n", ROUND(CAST(AVG("prescribed") AS NUMERIC(24, 10)), 3) AS "p_prescribed",
  ROUND(CAST(AVG(CAST("n_returns" > 0.0 AS INTEGER)) AS NUMERIC(24, 10)), 3) AS "p_return"
FROM "q05"
GROUP BY "policy_site", "quarter"
ORDER BY "policy_site", "quarter";
