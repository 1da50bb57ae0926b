-- How many people had more than half of at least three visits since 2021 by telehealth?
-- weight: 10
SELECT COUNT(*) AS "n" FROM (SELECT "patient_id", AVG(CAST("enc_type" = 'TH' AS INTEGER)) AS "p", COUNT(*) AS "k" FROM "encounters" WHERE ("admit_date" >= '2021-01-01') GROUP BY "patient_id") "q01" WHERE ("p" > 0.5 AND "k" >= 3.0);
