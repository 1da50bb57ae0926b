-- How often do people switch from one statin to the other?
-- weight: 3
SELECT "from_drug", "drug_id" AS "to_drug", COUNT(*) AS "switches", COUNT(DISTINCT "patient_id") AS "people"
FROM (SELECT "patient_id", "drug_id", LAG("drug_id", 1, NULL) OVER (PARTITION BY "patient_id" ORDER BY "start_date", "drug_id") AS "from_drug" FROM "medications" WHERE ("drug_id" IN (1714, 2951))) "q01"
WHERE ("from_drug" != "drug_id") GROUP BY "from_drug", "drug_id";
