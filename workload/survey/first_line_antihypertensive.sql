-- Which antihypertensive do people get first?
-- weight: 4
SELECT "drug_id", COUNT(*) AS "n"
FROM (SELECT "medications".*, ROW_NUMBER() OVER (PARTITION BY "patient_id" ORDER BY "start_date", "drug_id") AS "col01"
      FROM "medications" WHERE ("drug_id" IN (861, 2098, 3420, 562))) "q01"
WHERE ("col01" <= 1) GROUP BY "drug_id" ORDER BY "n" DESC, "drug_id";
