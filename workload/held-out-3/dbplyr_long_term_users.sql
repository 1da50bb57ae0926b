-- weight: 3
-- How many patients had three fills and 180 days' supply of drug 1714 or 2951 in 2024?
SELECT COUNT(*) AS "n"
FROM (SELECT "patient_id", COUNT(*) AS "fills", SUM("days_supply") AS "supply"
FROM (SELECT DISTINCT "patient_id", "drug_id", "start_date", "days_supply"
FROM "medications"
WHERE ("drug_id" IN (1714, 2951)) AND (EXTRACT(year FROM "start_date") = 2024)) "q01"
GROUP BY "patient_id") "q02"
WHERE ("fills" >= 3) AND ("supply" >= 180);
