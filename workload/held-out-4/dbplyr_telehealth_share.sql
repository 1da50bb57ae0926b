-- weight: 2
-- What share of outpatient visits were telehealth each year from 2019?
SELECT "year", COUNT(*) AS "n", ROUND(AVG("tele"), 4) AS "share"
FROM (
  SELECT CAST(EXTRACT(year FROM "admit_date") AS INTEGER) AS "year",
         CASE WHEN ("enc_type" = 'TH') THEN 1.0 WHEN NOT ("enc_type" = 'TH') THEN 0.0 END AS "tele"
  FROM "encounters" WHERE ("enc_type" IN ('AV', 'TH'))
) AS "q01"
WHERE ("year" BETWEEN 2019 AND 2025) GROUP BY "year" ORDER BY "year";
