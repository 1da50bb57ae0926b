-- How many people have fills but no visit at all?
-- weight: 10
SELECT COUNT(*) AS "n" FROM ((SELECT "patient_id" FROM "medications") EXCEPT (SELECT "patient_id" FROM "encounters")) "q01";
