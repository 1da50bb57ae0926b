-- How many people have a warfarin exposure that lasts over 60 days and ends after 2019?
-- weight: 10
SELECT COUNT(DISTINCT C.person_id) FROM (
  SELECT de.patient_id AS person_id, de.start_date AS drug_exposure_start_date,
         COALESCE((de.start_date + de.days_supply * INTERVAL '1 day'), (de.start_date + 1 * INTERVAL '1 day')) AS drug_exposure_end_date, de.days_supply
  FROM medications de WHERE de.drug_id IN (SELECT concept_id FROM (SELECT DISTINCT I.concept_id FROM (SELECT 1799 AS concept_id) I) C)) C
WHERE C.days_supply > 60 AND C.drug_exposure_end_date >= MAKE_DATE(2020, 1, 1);
