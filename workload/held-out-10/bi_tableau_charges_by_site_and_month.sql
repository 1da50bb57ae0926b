-- What are the charges by hospital and month (Tableau)?
-- weight: 2
SELECT "encounters"."hospital_id" AS "hospital_id", SUM("encounters"."charge") AS "sum:charge:ok",
       DATE_TRUNC('MONTH', CAST("encounters"."admit_date" AS TIMESTAMP)) AS "tmn:admit_date:ok"
FROM "encounters" "encounters"
WHERE (("encounters"."admit_date" >= (DATE '2026-01-01')) AND ("encounters"."admit_date" <= (DATE '2026-12-31'))) GROUP BY 1, 3 ORDER BY 1, 3;
