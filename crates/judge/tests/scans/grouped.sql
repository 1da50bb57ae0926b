-- Groups that are too many to count side by side, so that each chunk's rows are clustered by them.
SELECT drug_id, COUNT(*), COUNT(DISTINCT patient_id), AVG(days_supply), MIN(start_date), MAX(days_supply) FROM medications GROUP BY 1;
SELECT drug_id, COUNT(DISTINCT patient_id) FROM medications GROUP BY 1;
SELECT drug_id, COUNT(DISTINCT patient_id) FILTER (WHERE days_supply > 30), COUNT(DISTINCT patient_id), SUM(days_supply - 100) FROM medications WHERE hospital_id <> 2 GROUP BY 1;
SELECT m.drug_id, COUNT(DISTINCT m.patient_id), COUNT(*) FROM medications m JOIN encounters e ON e.patient_id = m.patient_id AND e.admit_date <= m.start_date GROUP BY 1;
SELECT dx_group, enc_type, COUNT(DISTINCT patient_id), SUM(charge), STDDEV(length_of_stay), MAX(dx_code), BOOL_OR(charge > 100) FROM encounters GROUP BY 1, 2;
SELECT dx_group, COUNT(DISTINCT patient_id) FROM encounters WHERE enc_type <> 'TH' GROUP BY 1;
SELECT dx_group, COUNT(DISTINCT patient_id), COUNT(DISTINCT enc_type), COUNT(DISTINCT encounter_id) FROM encounters GROUP BY 1;
SELECT length_of_stay, hospital_id < 3, COUNT(DISTINCT patient_id), COUNT(charge) FROM encounters GROUP BY 1, 2;
SELECT drug_id, PERCENTILE_CONT(0.25) WITHIN GROUP (ORDER BY days_supply), PERCENTILE_DISC(0.9) WITHIN GROUP (ORDER BY start_date DESC), COUNT(DISTINCT patient_id) FROM medications GROUP BY 1;
SELECT enc_type, PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY charge) FILTER (WHERE hospital_id > 1), PERCENTILE_DISC(0) WITHIN GROUP (ORDER BY length_of_stay) FROM encounters GROUP BY 1;
SELECT patient_id, COUNT(DISTINCT drug_id), COUNT(DISTINCT drug_id) FILTER (WHERE days_supply IS NULL) FROM medications GROUP BY 1;
SELECT patient_id, drug_id, MIN(start_date) FROM medications GROUP BY 1, 2;
SELECT patient_id, drug_id, MAX(start_date) FROM medications WHERE days_supply > 1 GROUP BY 1, 2;
SELECT p.sex, COUNT(*), SUM(e.length_of_stay) FROM encounters e JOIN (SELECT DISTINCT patient_id, hospital_id, birth_year, sex FROM patients) p USING (patient_id, hospital_id) GROUP BY 1;
-- Windows over all patients, whose values come back to the timeline.
SELECT patient_id, total, NTILE(3) OVER (ORDER BY total DESC, patient_id), RANK() OVER (ORDER BY total), SUM(total) OVER () FROM (SELECT patient_id, SUM(charge) AS total FROM encounters GROUP BY 1) t;
SELECT r.tile, COUNT(*), MIN(m.start_date) FROM (SELECT patient_id, NTILE(4) OVER (ORDER BY COUNT(*), patient_id) AS tile FROM encounters GROUP BY 1) r JOIN medications m USING (patient_id) GROUP BY 1;
SELECT p.sex, COUNT(*) FROM patients p WHERE patient_id IN (SELECT patient_id FROM (SELECT patient_id, CUME_DIST() OVER (ORDER BY MAX(length_of_stay) NULLS FIRST) AS share FROM encounters GROUP BY 1) t WHERE share > 0.5) GROUP BY 1;
WITH yearly AS (SELECT patient_id, EXTRACT(YEAR FROM admit_date) AS yr, COUNT(*) AS n FROM encounters GROUP BY 1, 2), ranked AS (SELECT *, PERCENT_RANK() OVER (PARTITION BY yr ORDER BY n) >= 0.5 AS is_high FROM yearly)
SELECT a.is_high, b.is_high, COUNT(*) FROM ranked a LEFT JOIN ranked b ON b.patient_id = a.patient_id AND b.yr = a.yr + 1 GROUP BY 1, 2;
SELECT patient_id, admit_date, DENSE_RANK() OVER (PARTITION BY enc_type ORDER BY charge DESC), COUNT(charge) OVER (PARTITION BY hospital_id), AVG(length_of_stay) OVER (PARTITION BY enc_type), MAX(dx_group) FILTER (WHERE charge > 5) OVER () FROM encounters WHERE dx_group > 1;
SELECT patient_id, first_fill, LAG(first_fill) OVER (ORDER BY first_fill, patient_id), COUNT(*) OVER (ORDER BY first_fill) FROM (SELECT patient_id, MIN(start_date) AS first_fill FROM medications GROUP BY 1) t;
-- A long division that is cut short by its bound.
SELECT LEAST(dx_group / (hospital_id + 1), 7), LEAST(length_of_stay / dx_group, 4), LEAST((length_of_stay - 3) / hospital_id, 2) FROM encounters;
-- A key that the filter fixes, and an order that ends in the stored one.
WITH yearly AS (SELECT patient_id, EXTRACT(YEAR FROM admit_date) AS yr, enc_type, COUNT(*) AS n FROM encounters GROUP BY 1, 2, 3)
SELECT a.yr, a.enc_type, a.n, b.n FROM yearly a LEFT JOIN yearly b ON b.patient_id = a.patient_id AND b.yr = 2020 AND b.enc_type = 'AV' WHERE a.yr = 2020 AND a.enc_type = 'IP';
SELECT patient_id, length_of_stay, COUNT(*) FROM encounters WHERE length_of_stay IS NULL GROUP BY 1, 2;
SELECT n, ROW_NUMBER() OVER (ORDER BY n DESC, patient_id), NTILE(5) OVER (ORDER BY n, patient_id), last_day FROM (SELECT patient_id, COUNT(*) AS n, MAX(admit_date) AS last_day FROM encounters GROUP BY 1) t;
SELECT dx_code, admit_date, RANK() OVER (PARTITION BY dx_code ORDER BY patient_id, admit_date), DENSE_RANK() OVER (ORDER BY hospital_id, patient_id) FROM encounters WHERE enc_type <> 'ED';
-- Keys whose ranges follow from a filter, and spellings that are turned into others.
SELECT DATE_TRUNC('week', admit_date), COUNT(*), COUNT(DISTINCT patient_id) FROM encounters WHERE admit_date BETWEEN '2020-01-01' AND '2020-12-31' GROUP BY 1;
SELECT FLOOR(charge / 10) * 10, ROUND(charge / 100), LEAST(charge, 12.5), COUNT(*) FROM encounters WHERE charge BETWEEN 1 AND 300 GROUP BY 1, 2, 3;
SELECT length_of_stay + dx_group, length_of_stay - dx_group, length_of_stay * dx_group, dx_group / length_of_stay, GREATEST(admit_date, DATE '2020-02-01') FROM encounters WHERE length_of_stay BETWEEN 2 AND 30 AND dx_group >= 2;
SELECT FLOOR(LEAST(1.0 * supplied / NULLIF(span, 0), 1) * 10), COUNT(*) FROM (SELECT SUM(days_supply) AS supplied, MAX(start_date) - MIN(start_date) AS span FROM medications GROUP BY patient_id) t GROUP BY 1;
SELECT DISTINCT patient_id FROM (SELECT patient_id, DENSE_RANK() OVER (PARTITION BY patient_id ORDER BY days_supply DESC, hospital_id) AS n FROM medications WHERE drug_id > 1) s WHERE n = 3;
SELECT hospital_id, drug_id, COUNT(*), COUNT(DISTINCT patient_id) FROM medications GROUP BY 1, 2;
-- Days that cannot be negative, beside some that look like them and can.
WITH i AS (SELECT patient_id, MIN(admit_date) AS t0 FROM encounters WHERE dx_group > 1 AND admit_date <= '2020-06-30' GROUP BY 1),
     seen AS (SELECT patient_id, MAX(admit_date) AS ever, MAX(admit_date) FILTER (WHERE admit_date BETWEEN '2020-01-15' AND '2020-12-31') AS in_year,
                     MAX(admit_date) FILTER (WHERE admit_date < '2020-01-20') AS early, MAX(admit_date) FILTER (WHERE enc_type = 'IP') AS stay FROM encounters GROUP BY 1),
     fill AS (SELECT patient_id, MAX(start_date) AS last_fill FROM medications GROUP BY 1),
     death AS (SELECT patient_id, MIN(death_date) AS dod FROM patients GROUP BY 1)
SELECT COALESCE(dod, ever) - t0, LEAST(dod, in_year + 1, DATE '2020-06-30') - t0, LEAST(ever, DATE '2020-01-10') - t0, early - t0, stay - t0, last_fill - t0, t0 - ever, (dod - 1) - t0
FROM i JOIN seen USING (patient_id) LEFT JOIN fill USING (patient_id) LEFT JOIN death USING (patient_id) WHERE dod IS NULL OR dod >= t0;
SELECT (MAX(admit_date) - MIN(admit_date)) / 30, MIN(admit_date) - MAX(admit_date), MAX(admit_date) FILTER (WHERE hospital_id = 1) - MIN(admit_date) FILTER (WHERE hospital_id > 1) FROM encounters WHERE enc_type <> 'ED' GROUP BY patient_id;
-- Patients by groups that cannot be listed, and expected counts from the rates of a summary.
SELECT dx_code, COUNT(*), COUNT(DISTINCT patient_id), COUNT(DISTINCT patient_id) FILTER (WHERE enc_type = 'IP'), MAX(charge) FROM encounters WHERE hospital_id > 1 GROUP BY 1;
SELECT provider_id, hospital_id, COUNT(DISTINCT e.patient_id) FROM encounters e JOIN patients p USING (patient_id, hospital_id) GROUP BY 1, 2;
SELECT provider_id, COUNT(DISTINCT patient_id), PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY charge) FROM encounters GROUP BY 1;
WITH rates AS (SELECT enc_type, length_of_stay > 2 AS is_long, AVG(charge) AS mean FROM encounters GROUP BY 1, 2), visits AS (SELECT hospital_id, enc_type, length_of_stay > 2 AS is_long, charge FROM encounters WHERE dx_group > 1)
SELECT hospital_id, COUNT(*), SUM(charge), SUM(mean), MAX(mean), COUNT(mean) FROM visits JOIN rates USING (enc_type, is_long) GROUP BY 1;
-- A join back to an index date, and flags over a left join.
SELECT COUNT(*), SUM(m.days_supply) FROM (SELECT patient_id, MIN(admit_date) AS t0 FROM encounters GROUP BY 1) i JOIN encounters e ON e.patient_id = i.patient_id AND e.admit_date = i.t0 JOIN medications m ON m.patient_id = e.patient_id AND m.start_date - e.admit_date BETWEEN -30 AND 300;
SELECT p.patient_id, MAX(CASE WHEN drug_id > 1 THEN 1 ELSE 0 END), MIN(CASE WHEN days_supply > 7 THEN 1 ELSE 2 END), MAX(CASE WHEN drug_id IS NULL THEN 1 ELSE 0 END), MIN(CASE WHEN drug_id > 1 THEN 5 ELSE 3 END) FROM patients p LEFT JOIN medications m USING (patient_id) GROUP BY 1;
-- Percentiles that are looked for together, some of them in the same rows.
SELECT enc_type, PERCENTILE_CONT(0.25) WITHIN GROUP (ORDER BY charge), PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY charge), PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY charge), PERCENTILE_DISC(0.3) WITHIN GROUP (ORDER BY charge DESC), PERCENTILE_CONT(0.9) WITHIN GROUP (ORDER BY length_of_stay), PERCENTILE_CONT(0.9) WITHIN GROUP (ORDER BY length_of_stay + 1) FROM encounters GROUP BY 1;
SELECT PERCENTILE_DISC(0) WITHIN GROUP (ORDER BY dx_code DESC), PERCENTILE_DISC(1) WITHIN GROUP (ORDER BY dx_code), PERCENTILE_CONT(0.75) WITHIN GROUP (ORDER BY encounter_id) FROM encounters;
SELECT length_of_stay, hospital_id < 3, COUNT(*), MIN(charge), SUM(dx_group), COUNT(DISTINCT patient_id) FROM encounters WHERE length_of_stay IS NOT NULL AND enc_type <> 'AV' GROUP BY 1, 2;
