-- weight: 5
-- How many patients used drugs 861 and 2098 in each year since 2019?
SELECT "year", "drug_id", COUNT(DISTINCT "patient_id") AS "n"
FROM (SELECT "medications".*, CAST(EXTRACT(YEAR FROM "start_date") AS INTEGER) AS "year"
FROM "medications"
WHERE ("drug_id" IN (861, 2098))) "q01"
WHERE ("year" BETWEEN 2019 AND 2025)
GROUP BY "year", "drug_id" ORDER BY "year", "drug_id";
