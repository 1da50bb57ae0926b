-- How many sepsis stays have both a charge and a length of stay?
-- weight: 10
SELECT "usable", COUNT(*) AS "n" FROM (SELECT (NOT(("charge" IS NULL)) AND "charge" > 0.0 AND NOT(("length_of_stay" IS NULL))) AS "usable" FROM "encounters" WHERE ("dx_group" = 186.0) AND ("enc_type" = 'IP')) "q01" GROUP BY "usable";
