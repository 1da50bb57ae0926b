-- How many people have a lipid visit that is at least their third visit in the network?
-- weight: 10
SELECT COUNT(DISTINCT "patient_id") AS "n" FROM (SELECT "patient_id", "dx_group", ROW_NUMBER() OVER (PARTITION BY "patient_id" ORDER BY "admit_date", "encounter_id", "dx_group") AS "visit_no" FROM "encounters") "q01" WHERE ("dx_group" = 520.0) AND ("visit_no" >= 3.0);
