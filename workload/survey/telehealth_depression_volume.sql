-- How many telehealth visits and people were there for depression since the pandemic began?
-- weight: 12
SELECT COUNT(*) AS "visits", COUNT(DISTINCT "patient_id") AS "people"
FROM (SELECT "encounters".* FROM "encounters" WHERE ("enc_type" = 'TH') AND ("dx_group" IN (412.0, 413.0)) AND ("admit_date" >= CAST('2020-03-15' AS DATE))) "q01";
