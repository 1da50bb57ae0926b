-- How many people with epilepsy have one birth year and one sex across all their registrations?
-- weight: 10
SELECT COUNT(DISTINCT e.patient_id) FROM encounters e WHERE e.dx_group = 294 AND NOT EXISTS (
  SELECT 1 FROM patients a JOIN patients b ON a.patient_id = b.patient_id WHERE a.patient_id = e.patient_id AND (a.birth_year <> b.birth_year OR a.sex <> b.sex));
