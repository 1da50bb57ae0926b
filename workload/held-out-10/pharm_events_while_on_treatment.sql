-- How many emergency visits for bleeding happened while a fill of an anticoagulant lasted, by drug?
-- weight: 1
SELECT m.drug_id, COUNT(DISTINCT m.patient_id) AS patients, COUNT(DISTINCT e.encounter_id) AS events
FROM medications m JOIN encounters e ON e.patient_id = m.patient_id AND e.admit_date BETWEEN m.start_date AND m.start_date + m.days_supply
WHERE m.drug_id IN (63, 70) AND e.enc_type = 'ED' AND e.dx_group IN (23, 24) GROUP BY m.drug_id ORDER BY m.drug_id;
