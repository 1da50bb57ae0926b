-- How many people have over 5,000 in back pain charges across at least three visits?
-- weight: 10
SELECT COUNT(*) AS "n" FROM (SELECT "patient_id" FROM "encounters" WHERE ("dx_code" LIKE 'E42%') GROUP BY "patient_id" HAVING (SUM(COALESCE("charge", 0.0)) > 5000.0) AND (COUNT(*) >= 3.0)) "q01";
