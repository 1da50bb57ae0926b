-- What do the stays of patients with four or more stays cost, by year (dbplyr grouped filter)?
-- weight: 1
SELECT "year", COUNT(*) AS "stays", SUM("charge") AS "charges"
FROM (SELECT "q01".*, EXTRACT(YEAR FROM "admit_date") AS "year"
      FROM (SELECT "encounters".*, COUNT(*) OVER (PARTITION BY "patient_id") AS "col01" FROM "encounters" WHERE ("enc_type" = 'IP')) AS "q01"
      WHERE ("col01" >= 4.0)) AS "q02"
GROUP BY "year" ORDER BY "year";
