-- weight: 5
-- Exposures to drug 1884 or 3121 that have a group 510 diagnosis in the 180 days before.
SELECT de.drug_id AS drug_concept_id, COUNT(*) AS cohort_entries, COUNT(DISTINCT de.patient_id) AS cohort_subjects
FROM medications de
WHERE de.drug_id IN (1884, 3121)
  AND EXISTS (SELECT 1 FROM encounters A
              WHERE A.patient_id = de.patient_id AND A.dx_group = 510
                AND A.admit_date >= (de.start_date + -180 * INTERVAL '1 day') AND A.admit_date <= de.start_date)
GROUP BY de.drug_id
ORDER BY de.drug_id;
