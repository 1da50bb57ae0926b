SELECT dx_group, COUNT(*) FROM encounters GROUP BY 1;
SELECT dx_group, COUNT(*) FROM encounters
WHERE dx_group <> 3 AND patient_id IN (SELECT patient_id FROM medications WHERE drug_id = 21)
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 4;
SELECT dx_group, COUNT(DISTINCT patient_id), COUNT(*) FILTER (WHERE enc_type = 'IP') FROM encounters GROUP BY 1;
SELECT dx_group, AVG(length_of_stay) FROM encounters WHERE hospital_id < 3 GROUP BY 1;
SELECT dx_group, SUM(charge) FROM encounters GROUP BY 1;
SELECT dx_group, enc_type = 'ED', COUNT(*) FROM encounters GROUP BY 1, 2;
SELECT hospital_id < 3, dx_group, COUNT(*) FROM encounters GROUP BY 1, 2;
SELECT enc_type, COUNT(*), SUM(charge), AVG(length_of_stay), COUNT(charge) FROM encounters GROUP BY 1;
SELECT enc_type, SUM(charge) FILTER (WHERE dx_group < 9), MAX(length_of_stay), AVG(charge) FROM encounters GROUP BY 1;
SELECT enc_type, hospital_id, SUM(charge) FROM encounters GROUP BY 1, 2;
SELECT EXTRACT(YEAR FROM admit_date), enc_type, AVG(length_of_stay) FROM encounters GROUP BY 1, 2;
SELECT e.enc_type, SUM(e.charge), SUM(e.length_of_stay + 1) FROM encounters e
WHERE EXISTS (SELECT 1 FROM medications m WHERE m.patient_id = e.patient_id AND m.start_date BETWEEN e.admit_date AND e.admit_date + 30)
GROUP BY 1;

SELECT hospital_id, COUNT(*), AVG(length_of_stay), MAX(length_of_stay), SUM(charge) FROM encounters WHERE enc_type <> 'AV' GROUP BY hospital_id;

SELECT hospital_id, drug_id > 100, SUM(days_supply), SUM(encounter_id) FROM medications GROUP BY 1, 2;
