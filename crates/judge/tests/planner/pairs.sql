SELECT e.patient_id, e.admit_date, p.sex, p.zip3 FROM encounters e LEFT JOIN patients p USING (patient_id, hospital_id);
SELECT p.patient_id, e.charge, p.death_date FROM patients p LEFT JOIN encounters e ON e.patient_id = p.patient_id AND p.sex = 'F';
SELECT e.patient_id, e.admit_date, m.drug_id, m.encounter_id FROM encounters e JOIN medications m ON m.encounter_id = e.encounter_id;
SELECT m.patient_id, m.start_date, e.enc_type FROM encounters e JOIN medications m USING (encounter_id);
SELECT m.patient_id, e.admit_date, m.drug_id FROM medications m FULL JOIN encounters e USING (encounter_id);
SELECT e.dx_code, m.drug_id FROM encounters e JOIN medications m ON m.patient_id = e.patient_id AND m.days_supply IS NOT DISTINCT FROM e.length_of_stay;
SELECT e.dx_code, m.drug_id FROM encounters e JOIN medications m ON m.patient_id = e.patient_id AND m.days_supply = e.length_of_stay + 1;
SELECT a.admit_date, LAG(a.admit_date) OVER (PARTITION BY patient_id ORDER BY a.admit_date) FROM encounters a JOIN encounters b USING (patient_id);
SELECT e.admit_date, p.birth_year FROM encounters e JOIN patients p USING (patient_id, hospital_id) WHERE EXTRACT(YEAR FROM admit_date) - birth_year >= 18;
