-- Groups.
SELECT dx_code, provider_id, COUNT(*), SUM(charge), AVG(length_of_stay), MIN(admit_date), STDDEV_POP(dx_group)
FROM encounters WHERE dx_group <> 2 GROUP BY 1, 2;
SELECT DISTINCT charge / 7, hospital_id FROM encounters;
SELECT dx_code, COUNT(DISTINCT charge), SUM(DISTINCT provider_id), COUNT(DISTINCT patient_id) FILTER (WHERE dx_group = 3), COUNT(*)
FROM encounters GROUP BY 1;
SELECT COUNT(DISTINCT dx_code), COUNT(DISTINCT encounter_id), MAX(charge) FROM encounters;
SELECT provider_id, PERCENTILE_DISC(0.3) WITHIN GROUP (ORDER BY dx_code), PERCENTILE_CONT(0.7) WITHIN GROUP (ORDER BY length_of_stay),
       PERCENTILE_DISC(0.25) WITHIN GROUP (ORDER BY charge DESC), MEDIAN(dx_group)
FROM encounters GROUP BY 1;
SELECT n, COUNT(*) FROM (SELECT dx_code, COUNT(*) AS n FROM encounters GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 4) x GROUP BY 1;
-- Windows.
SELECT dx_code, charge, RANK() OVER w, DENSE_RANK() OVER w, SUM(charge) OVER w
FROM encounters WHERE dx_group < 9 WINDOW w AS (PARTITION BY dx_code ORDER BY charge DESC);
SELECT charge, LAG(charge) OVER w, LEAD(charge, 14, 1) OVER w, ROW_NUMBER() OVER w, SUM(charge) OVER (w ROWS BETWEEN 15 PRECEDING AND 1 FOLLOWING)
FROM encounters WHERE dx_group <> 2 WINDOW w AS (ORDER BY charge NULLS FIRST);
SELECT provider_id, length_of_stay, SUM(charge) OVER (w RANGE BETWEEN 1 FOLLOWING AND 7 FOLLOWING),
       MAX(dx_code) OVER (w RANGE BETWEEN 2 PRECEDING AND CURRENT ROW), COUNT(*) OVER (w RANGE BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING),
       LAST_VALUE(length_of_stay) OVER (w RANGE BETWEEN 5 PRECEDING AND 5 FOLLOWING)
FROM encounters WINDOW w AS (PARTITION BY provider_id ORDER BY length_of_stay DESC);
SELECT patient_id, admit_date, COUNT(*) OVER (PARTITION BY patient_id ORDER BY admit_date RANGE BETWEEN INTERVAL '30' DAY PRECEDING AND CURRENT ROW)
FROM encounters;
SELECT charge, COUNT(*) OVER (ORDER BY charge RANGE BETWEEN 0.49 PRECEDING AND 50 FOLLOWING) FROM encounters;
-- In PostgreSQL: SELECT hospital_id, dx_group, (SELECT COUNT(DISTINCT dx_code) FROM encounters WHERE hospital_id = e.hospital_id), MEDIAN(length_of_stay) OVER (PARTITION BY hospital_id ORDER BY dx_group) FROM encounters e
SELECT hospital_id, dx_group, COUNT(DISTINCT dx_code) OVER (PARTITION BY hospital_id),
       MEDIAN(length_of_stay) OVER (PARTITION BY hospital_id ORDER BY dx_group) FROM encounters;
SELECT race, zip3, AVG(zip3) OVER (PARTITION BY race), COUNT(*) OVER (PARTITION BY race) FROM patients;
-- In order of the first key already.
SELECT dx_code, patient_id, COUNT(*), MAX(charge) FROM encounters WHERE dx_group <> 2 GROUP BY 1, 2;
SELECT patient_id, charge, RANK() OVER (PARTITION BY patient_id ORDER BY charge DESC) FROM encounters WHERE dx_group <> 3;
SELECT provider_id, dx_code, n, SUM(n) OVER (PARTITION BY provider_id ORDER BY n, dx_code)
FROM (SELECT provider_id, dx_code, COUNT(*) AS n FROM encounters GROUP BY 1, 2) x WHERE n <> 2;
-- DISTINCT aggregates that share a sort.
SELECT dx_code, COUNT(DISTINCT provider_id), COUNT(DISTINCT provider_id) FILTER (WHERE dx_group < 5),
       SUM(DISTINCT provider_id) FILTER (WHERE length_of_stay > 1), COUNT(DISTINCT charge), AVG(DISTINCT charge) FILTER (WHERE dx_group > 3),
       COUNT(DISTINCT encounter_id), MEDIAN(charge), SUM(charge) FILTER (WHERE hospital_id = 1)
FROM encounters WHERE dx_group <> 2 GROUP BY 1;
SELECT e.hospital_id, COUNT(DISTINCT m.patient_id), COUNT(DISTINCT m.patient_id) FILTER (WHERE m.days_supply > 20),
       COUNT(DISTINCT m.patient_id) FILTER (WHERE FALSE), COUNT(DISTINCT e.patient_id) FILTER (WHERE m.days_supply > 20), COUNT(DISTINCT e.patient_id)
FROM encounters e LEFT JOIN medications m USING (encounter_id) GROUP BY 1;
SELECT COUNT(DISTINCT charge) FILTER (WHERE dx_group < 5), COUNT(DISTINCT charge) FILTER (WHERE dx_group >= 3) FROM encounters;
