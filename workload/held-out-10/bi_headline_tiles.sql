-- What are this year's headline figures (a dashboard's tiles)?
-- weight: 2
SELECT COUNT(*) AS "Encounters", COUNT(DISTINCT "patient_id") AS "Patients", SUM("charge") AS "Total Charges", AVG("length_of_stay") AS "ALOS"
FROM "encounters" WHERE "admit_date" >= DATE '2026-01-01' AND "admit_date" < DATE '2027-01-01';
