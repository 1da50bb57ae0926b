-- How many emergency visits for back pain were there last summer?
-- weight: 14
SELECT COUNT(*) AS "n" FROM (SELECT DISTINCT "encounters".* FROM "encounters"
  WHERE ("dx_group" = 93.0) AND ("enc_type" = 'ED') AND ("admit_date" BETWEEN CAST('2025-06-01' AS DATE) AND CAST('2025-08-31' AS DATE))) "q01";
