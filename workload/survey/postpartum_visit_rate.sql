-- What share of deliveries has a clinic visit 7 to 84 days later, by race?
-- weight: 4
WITH del AS (SELECT DISTINCT patient_id, hospital_id, admit_date FROM encounters WHERE dx_group = 289 AND enc_type = 'IP'),
seen AS (SELECT DISTINCT d.patient_id, d.admit_date FROM del d JOIN encounters v ON v.patient_id = d.patient_id WHERE v.enc_type IN ('AV', 'TH') AND v.admit_date - d.admit_date BETWEEN 7 AND 84)
SELECT p.race, COUNT(*) AS deliveries, COUNT(s.patient_id) AS with_visit FROM del d LEFT JOIN seen s ON s.patient_id = d.patient_id AND s.admit_date = d.admit_date
JOIN (SELECT patient_id, hospital_id, MIN(race) AS race FROM patients GROUP BY 1, 2) p ON p.patient_id = d.patient_id AND p.hospital_id = d.hospital_id GROUP BY p.race ORDER BY p.race;
