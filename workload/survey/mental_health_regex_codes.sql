-- How many people have a mood or psychotic disorder code?
-- weight: 10
SELECT COUNT(DISTINCT "patient_id") AS "n" FROM "encounters" WHERE ("dx_code" ~ '^(T58|I58|I62).*');
