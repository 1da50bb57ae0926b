-- Warfarin cohort that ends at a switch, at death or at the end of observation: subjects and days
-- by entry year.
-- weight: 1
WITH op AS (SELECT patient_id AS person_id, MIN(admit_date) AS op_start_date, MAX(admit_date) AS op_end_date FROM encounters GROUP BY patient_id),
included_events AS (SELECT e.person_id, e.start_date, op.op_end_date FROM (SELECT patient_id AS person_id, MIN(start_date) AS start_date FROM medications WHERE drug_id = 1799 GROUP BY patient_id) e JOIN op ON op.person_id = e.person_id AND e.start_date BETWEEN op.op_start_date AND op.op_end_date),
cohort_ends AS (SELECT person_id, op_end_date AS end_date FROM included_events
  UNION ALL SELECT i.person_id, MIN(c.start_date) FROM included_events i JOIN medications c ON c.patient_id = i.person_id AND c.drug_id = 3036 AND c.start_date >= i.start_date AND c.start_date <= i.op_end_date GROUP BY i.person_id
  UNION ALL SELECT i.person_id, MIN(d.death_date) FROM included_events i JOIN patients d ON d.patient_id = i.person_id AND d.death_date >= i.start_date GROUP BY i.person_id),
first_ends AS (SELECT F.person_id, F.start_date, F.end_date FROM (SELECT I.person_id, I.start_date, CE.end_date, ROW_NUMBER() OVER (PARTITION BY I.person_id ORDER BY CE.end_date) AS ordinal FROM included_events I JOIN cohort_ends CE ON I.person_id = CE.person_id AND CE.end_date >= I.start_date) F WHERE F.ordinal = 1)
SELECT EXTRACT(YEAR FROM start_date) AS yr, COUNT(*) AS subjects, SUM(end_date - start_date) AS days FROM first_ends GROUP BY 1 ORDER BY 1;
