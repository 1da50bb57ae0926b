-- weight: 5
-- Patients who used telehealth in the second half of 2025, by hospital.
SELECT "hospital_id", COUNT(*) AS "n"
FROM (
  SELECT DISTINCT "hospital_id", "patient_id"
  FROM "encounters"
  WHERE ("enc_type" = 'TH') AND ("admit_date" >= '2025-07-01'::date) AND ("admit_date" <= '2025-12-31'::date)
) AS "q01"
GROUP BY "hospital_id"
ORDER BY "n" DESC, "hospital_id";
