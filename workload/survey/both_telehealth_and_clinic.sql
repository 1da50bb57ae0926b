-- How many people with diabetes used telehealth, the clinic, or both in 2024?
-- weight: 10
SELECT "tele", "clinic", COUNT(*) AS "n" FROM (
  SELECT "patient_id", BOOL_OR("enc_type" = 'TH') AS "tele", BOOL_OR("enc_type" = 'AV') AS "clinic", BOOL_OR("dx_group" = 309.0) AS "dm"
  FROM "encounters" WHERE (EXTRACT(YEAR FROM "admit_date") = 2024.0) GROUP BY "patient_id") "q01"
WHERE ("dm") GROUP BY "tele", "clinic";
