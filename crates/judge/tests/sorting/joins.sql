-- Rows multiply.
SELECT e.dx_code, m.drug_id, m.encounter_id FROM encounters e JOIN medications m USING (encounter_id);
SELECT e.charge, p.race FROM encounters e LEFT JOIN patients p ON p.hospital_id = e.hospital_id AND p.zip3 > e.dx_group;
SELECT e.encounter_id, m.encounter_id, m.drug_id FROM encounters e
FULL JOIN medications m ON m.encounter_id = e.encounter_id AND e.dx_group < 7 AND m.drug_id > 7;
SELECT e.dx_group, m.days_supply FROM encounters e JOIN medications m ON e.length_of_stay IS NOT DISTINCT FROM m.days_supply;
SELECT e.dx_code, p.sex FROM encounters e JOIN patients p ON substring(e.dx_code, 1, 1) < p.sex;
SELECT p.sex, m.drug_id FROM patients p, medications m WHERE p.birth_year > 1962 AND m.drug_id = 21;
SELECT p.sex, m.drug_id FROM patients p JOIN medications m ON p.zip3 = m.drug_id + 209 OR p.death_date = m.start_date;
-- Bands.
SELECT e.admit_date, m.start_date FROM encounters e
LEFT JOIN medications m ON m.hospital_id = e.hospital_id AND m.start_date - e.admit_date BETWEEN 1 AND 30;
SELECT e.admit_date, p.death_date FROM encounters e JOIN patients p ON abs(p.death_date - e.admit_date) < 31;
SELECT a.charge, b.charge FROM encounters a LEFT JOIN encounters b
ON a.patient_id = b.patient_id AND a.charge > b.charge AND a.charge < b.charge + b.length_of_stay;
SELECT m.start_date, e.admit_date FROM medications m LEFT JOIN encounters e
ON e.patient_id = m.patient_id AND e.admit_date > m.start_date AND e.admit_date < m.start_date + m.days_supply;
-- One side is unique.
SELECT e.dx_group, x.n FROM encounters e
LEFT JOIN (SELECT encounter_id, COUNT(*) AS n FROM medications GROUP BY 1) x ON x.encounter_id = e.encounter_id AND x.n < e.dx_group;
SELECT x.provider_id, x.top, m.drug_id FROM (SELECT provider_id, MAX(dx_code) AS top FROM encounters GROUP BY 1) x
LEFT JOIN medications m ON m.encounter_id = x.provider_id;
SELECT x.provider_id, (SELECT SUM(m.days_supply * x.n) FROM medications m WHERE m.encounter_id = x.provider_id)
FROM (SELECT provider_id, COUNT(*) AS n FROM encounters GROUP BY 1) x;
SELECT charge FROM encounters WHERE charge > (SELECT AVG(charge) FROM encounters);
-- Only whether there is a match.
SELECT e.dx_code, e.length_of_stay IN (SELECT days_supply FROM medications WHERE drug_id = 21) FROM encounters e;
SELECT encounter_id FROM medications WHERE encounter_id NOT IN (SELECT provider_id FROM encounters WHERE dx_group = 3);
SELECT a.charge FROM encounters a
WHERE EXISTS (SELECT 1 FROM encounters b WHERE b.encounter_id = a.encounter_id AND b.provider_id <> a.provider_id);
SELECT a.charge FROM encounters a WHERE NOT EXISTS (SELECT 1 FROM encounters b
  WHERE b.hospital_id = a.hospital_id AND b.dx_code <> a.dx_code AND b.charge > a.charge AND a.dx_group = 3);
SELECT e.admit_date, EXISTS (SELECT 1 FROM medications m WHERE m.hospital_id = e.hospital_id
  AND m.start_date <= e.admit_date + e.length_of_stay AND m.start_date + m.days_supply > e.admit_date) FROM encounters e;
SELECT e.admit_date FROM encounters e WHERE EXISTS (SELECT 1 FROM medications m
  WHERE m.start_date > e.admit_date AND m.days_supply < e.dx_group AND m.encounter_id <> e.encounter_id);
-- Aggregates of the matches.
SELECT e.admit_date, (SELECT AVG(days_supply) FROM medications m WHERE m.hospital_id = e.hospital_id
  AND m.start_date > e.admit_date - 7 AND m.start_date <= e.admit_date + e.length_of_stay) FROM encounters e;
SELECT p.death_date, (SELECT MAX(dx_code) FROM encounters e WHERE e.admit_date > p.death_date) FROM patients p;
SELECT m.start_date, (SELECT MIN(charge) FROM encounters e WHERE e.admit_date BETWEEN m.start_date AND m.start_date + 30)
FROM medications m;
SELECT m.start_date, (SELECT COUNT(DISTINCT dx_code) FROM encounters e
  WHERE e.hospital_id = m.hospital_id AND e.admit_date < m.start_date) FROM medications m;
-- One side has few rows.
SELECT e.charge FROM encounters e
WHERE e.charge > (SELECT AVG(charge) FROM encounters x WHERE x.enc_type = e.enc_type AND x.hospital_id = e.hospital_id);
SELECT e.charge, top.n FROM encounters e
LEFT JOIN (SELECT dx_code, COUNT(*) AS n FROM encounters GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3) top USING (dx_code);
SELECT e.charge FROM encounters e
WHERE NOT EXISTS (SELECT 1 FROM (SELECT drug_id FROM medications ORDER BY 1 LIMIT 5) x WHERE x.drug_id % 5 = e.dx_group OR x.drug_id = e.provider_id);
-- On the timeline's key, which is already in order.
SELECT e.patient_id, m.patient_id, e.charge FROM encounters e
JOIN medications m ON m.patient_id = e.patient_id AND m.days_supply % e.dx_group > e.length_of_stay;
SELECT e.patient_id, m.next FROM encounters e
JOIN (SELECT CAST(patient_id AS DECIMAL(30, 0)) + 1 AS next FROM medications) m ON m.next = e.patient_id;
SELECT p.patient_id, COUNT(DISTINCT e.dx_code), COUNT(*) FROM patients p
JOIN encounters e ON e.patient_id = p.patient_id AND p.death_date BETWEEN e.admit_date AND e.admit_date + e.length_of_stay
JOIN medications m ON m.patient_id = p.patient_id AND m.days_supply <> p.zip3 % 31 GROUP BY 1;
-- A band around a row that is unique on the keys.
SELECT c.*, EXISTS (SELECT 1 FROM encounters e WHERE e.patient_id = c.patient_id AND e.admit_date BETWEEN c.t0 + 1 AND c.t0 + 365)
FROM (SELECT patient_id, MIN(start_date) FILTER (WHERE drug_id < 21) AS t0 FROM medications GROUP BY 1) c;
SELECT c.* FROM (SELECT days_supply, MIN(start_date) AS t0 FROM medications GROUP BY 1) c
WHERE NOT EXISTS (SELECT 1 FROM encounters e WHERE e.length_of_stay = c.days_supply AND e.admit_date > c.t0 - 30 AND e.admit_date <= c.t0);
SELECT c.* FROM (SELECT hospital_id, MIN(zip3) AS low, MAX(zip3) AS high FROM patients GROUP BY 1) c
WHERE EXISTS (SELECT 1 FROM encounters e WHERE e.hospital_id = c.hospital_id AND e.dx_group + 225 BETWEEN c.low AND c.high);
