-- weight: 2
-- How many patients seen in 2025 had no, some or frequent emergency visits?
SELECT "band", COUNT(*) AS "n"
FROM (
  SELECT "q01".*, CASE WHEN ("ed" = 0.0) THEN 'none' WHEN ("ed" < 4.0) THEN 'some' ELSE 'frequent' END AS "band"
  FROM (
    SELECT "patient_id", SUM(CAST("enc_type" = 'ED' AS INTEGER)) AS "ed" FROM "encounters"
    WHERE ("admit_date" BETWEEN '2025-01-01' AND '2025-12-31') GROUP BY "patient_id"
  ) AS "q01"
) AS "q02"
GROUP BY "band" ORDER BY "band";
