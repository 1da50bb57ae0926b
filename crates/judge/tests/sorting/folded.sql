-- Aggregates that are pushed through joins, and some that must not be.
SELECT e.enc_type, COUNT(*), SUM(m.days_supply), AVG(e.charge), MIN(m.start_date), COUNT(e.provider_id)
FROM encounters e JOIN medications m USING (encounter_id) GROUP BY 1;
SELECT p.sex, COUNT(*), SUM(e.charge), AVG(m.days_supply), COUNT(DISTINCT p.race)
FROM patients p JOIN encounters e USING (hospital_id) JOIN medications m USING (encounter_id) GROUP BY 1;
SELECT p.sex, m.drug_id, COUNT(*), SUM(e.length_of_stay - 5)
FROM patients p JOIN encounters e ON e.hospital_id = p.hospital_id JOIN medications m ON m.hospital_id = e.hospital_id
GROUP BY 1, 2;
SELECT COUNT(*), SUM(e.charge * m.days_supply), COUNT(*) FILTER (WHERE e.dx_group = 3 AND m.drug_id = 21),
       SUM(m.days_supply) FILTER (WHERE e.charge > 100)
FROM encounters e JOIN medications m ON m.start_date = e.admit_date;
SELECT COUNT(*), MAX(p.zip3) FROM patients p, encounters e, medications m
WHERE p.patient_id = e.patient_id AND e.encounter_id = m.encounter_id AND m.hospital_id = p.hospital_id;
SELECT m.encounter_id, COUNT(*) FROM encounters e, medications m
WHERE e.encounter_id = m.encounter_id AND e.provider_id = m.encounter_id GROUP BY 1;
SELECT p.race, COUNT(*), COUNT(e.charge), SUM(p.zip3), MAX(e.dx_code)
FROM patients p LEFT JOIN encounters e ON e.hospital_id = p.hospital_id AND e.dx_group = 2 GROUP BY 1;
SELECT p.race, SUM(COALESCE(e.length_of_stay, 7)), COUNT(*) FILTER (WHERE e.charge IS NULL)
FROM patients p LEFT JOIN encounters e ON e.hospital_id = p.hospital_id AND e.dx_group = 2 GROUP BY 1;
SELECT m.drug_id, COUNT(*), SUM(e.charge) FROM medications m
JOIN encounters e ON e.hospital_id = m.hospital_id AND e.admit_date BETWEEN m.start_date - 30 AND m.start_date GROUP BY 1;
SELECT e.enc_type, VAR_SAMP(e.dx_group), MEDIAN(m.drug_id) FROM encounters e JOIN medications m USING (encounter_id) GROUP BY 1;
SELECT DISTINCT p.sex FROM patients p JOIN encounters e USING (hospital_id)
JOIN medications m ON m.encounter_id = e.encounter_id AND m.start_date > e.admit_date;
SELECT p.zip3 FROM patients p WHERE EXISTS (SELECT 1 FROM encounters e JOIN medications m USING (encounter_id)
  WHERE m.hospital_id = p.hospital_id AND e.dx_group = 3);
SELECT e.enc_type, SUM(e.charge) FILTER (WHERE m.drug_id = 21), MAX(e.dx_code) FILTER (WHERE m.days_supply > 7),
       SUM(CASE WHEN e.length_of_stay > 1 THEN m.days_supply * 2 ELSE 0 END), SUM(CASE WHEN m.days_supply = 7 THEN e.charge ELSE 0 END)
FROM encounters e JOIN medications m USING (encounter_id) GROUP BY 1;
SELECT p.sex, SUM(p.zip3) FILTER (WHERE e.dx_group = 3), COUNT(*), MIN(p.race) FILTER (WHERE e.charge > 60)
FROM patients p LEFT JOIN encounters e ON e.hospital_id = p.hospital_id AND e.enc_type = 'ED' GROUP BY 1;
SELECT e.enc_type, m.drug_id, COUNT(*), SUM(e.charge), AVG(m.days_supply) FILTER (WHERE e.dx_group = 3), COUNT(DISTINCT e.dx_code)
FROM encounters e JOIN medications m USING (patient_id) GROUP BY 1, 2;
SELECT a.dx_group, b.dx_group, COUNT(DISTINCT a.patient_id)
FROM encounters a JOIN encounters b ON a.patient_id = b.patient_id AND a.dx_group < b.dx_group GROUP BY 1, 2;
