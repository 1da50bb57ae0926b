-- How many people had fibrillation coded in hospital and later in a clinic?
-- weight: 11
SELECT COUNT(*) AS "n" FROM (SELECT "patient_id", MIN(CASE WHEN ("enc_type" IN ('IP', 'ED')) THEN "admit_date" END) AS "acute", MAX(CASE WHEN ("enc_type" = 'AV') THEN "admit_date" END) AS "clinic"
  FROM (SELECT "encounters".* FROM "encounters" WHERE ("dx_group" = 515.0)) "q01" GROUP BY "patient_id") "q01" WHERE ("clinic" > "acute");
