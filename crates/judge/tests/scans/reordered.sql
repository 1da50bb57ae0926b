SELECT m.drug_id, e.enc_type, COUNT(*), AVG(m.days_supply), COUNT(DISTINCT m.patient_id) FROM medications m JOIN encounters e
    ON e.patient_id = m.patient_id AND e.hospital_id = m.hospital_id AND e.encounter_id = m.encounter_id WHERE m.drug_id IN (21, 14) GROUP BY 1, 2;
SELECT e.enc_type, COUNT(*), COUNT(m.drug_id) FROM encounters e LEFT JOIN medications m USING (patient_id, encounter_id) GROUP BY 1;
SELECT COUNT(*) FROM medications m WHERE NOT EXISTS (
    SELECT 1 FROM encounters e WHERE e.patient_id = m.patient_id AND e.encounter_id = m.encounter_id AND e.admit_date <= m.start_date);
SELECT a.admit_date, (SELECT MAX(b.charge) FROM encounters b WHERE b.patient_id = a.patient_id AND b.provider_id = a.provider_id) FROM encounters a;
SELECT COUNT(*) FROM encounters a WHERE EXISTS (
    SELECT 1 FROM encounters b WHERE b.patient_id = a.patient_id AND b.dx_code = a.dx_code AND b.admit_date BETWEEN a.admit_date + 1 AND a.admit_date + 30);
SELECT COUNT(*) FROM encounters a WHERE EXISTS (
    SELECT 1 FROM encounters b WHERE b.patient_id = a.patient_id AND b.provider_id IS NOT DISTINCT FROM a.provider_id AND b.admit_date < a.admit_date);
SELECT COUNT(*) FROM encounters a WHERE EXISTS (SELECT 1 FROM encounters b WHERE b.patient_id = a.patient_id AND b.provider_id = a.encounter_id);
SELECT p.sex, COUNT(*) FROM patients p JOIN encounters e USING (patient_id, hospital_id) GROUP BY 1;
SELECT drug_id, COUNT(DISTINCT patient_id), COUNT(*), MAX(days_supply) FROM medications GROUP BY 1;
SELECT dx_code, enc_type, COUNT(DISTINCT patient_id), SUM(charge) FROM encounters WHERE dx_group <> 3 GROUP BY 1, 2;
SELECT patient_id, COUNT(DISTINCT provider_id), COUNT(DISTINCT dx_code), SUM(DISTINCT charge) FROM encounters GROUP BY 1;
SELECT patient_id, dx_code, MIN(admit_date), MAX(admit_date), COUNT(*), SUM(length_of_stay) FROM encounters GROUP BY 1, 2;
SELECT DISTINCT patient_id, hospital_id, admit_date, admit_date + length_of_stay FROM encounters;
SELECT patient_id, drug_id, start_date, LAG(start_date) OVER (PARTITION BY patient_id, drug_id ORDER BY start_date) FROM medications;
SELECT patient_id, charge, RANK() OVER (PARTITION BY patient_id ORDER BY charge DESC), SUM(charge) OVER (PARTITION BY patient_id ORDER BY charge NULLS FIRST) FROM encounters;
SELECT patient_id, admit_date, dx_code, DENSE_RANK() OVER (PARTITION BY patient_id, enc_type ORDER BY admit_date DESC, dx_code, provider_id DESC) FROM encounters;
SELECT patient_id, charge, LEAD(charge) OVER (PARTITION BY patient_id, EXTRACT(YEAR FROM admit_date) ORDER BY admit_date, charge) FROM encounters;
SELECT p.sex, COUNT(DISTINCT e.patient_id) FILTER (WHERE EXTRACT(YEAR FROM e.admit_date) - p.birth_year <> 70) FROM encounters e JOIN patients p USING (patient_id, hospital_id) GROUP BY 1;
SELECT dx_code, COUNT(DISTINCT patient_id) FROM encounters WHERE dx_code LIKE 'E04%' GROUP BY 1;
