-- On which days of the week do emergency visits fall, by hospital (Metabase)?
-- weight: 2
SELECT "encounters"."hospital_id" AS "hospital_id", (CAST(EXTRACT(DOW FROM "encounters"."admit_date") AS INTEGER) + 1) AS "admit_date", COUNT(*) AS "count"
FROM "encounters" WHERE "encounters"."enc_type" = 'ED'
GROUP BY "encounters"."hospital_id", (CAST(EXTRACT(DOW FROM "encounters"."admit_date") AS INTEGER) + 1) ORDER BY 1 ASC, 2 ASC;
