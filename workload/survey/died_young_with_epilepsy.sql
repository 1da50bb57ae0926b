-- How many people with epilepsy died before 60?
-- weight: 10
SELECT COUNT(DISTINCT patients.patient_id) FROM patients, encounters WHERE patients.patient_id = encounters.patient_id AND dx_group = 294 AND DATE_PART('year', death_date) - birth_year < 60;
