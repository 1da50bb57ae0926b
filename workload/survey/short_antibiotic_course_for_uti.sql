-- How many clinic visits for urinary infection have a linked course of a week or less, and how many
-- a longer one?
-- weight: 10
SELECT COUNT(DISTINCT e.encounter_id) FILTER (WHERE m.days_supply <= 7) AS short_course, COUNT(DISTINCT e.encounter_id) FILTER (WHERE m.days_supply > 7) AS long_course
FROM encounters e JOIN medications m USING (patient_id, hospital_id, encounter_id) WHERE e.dx_group = 191 AND e.enc_type = 'AV' AND m.drug_id IN (263, 1500);
