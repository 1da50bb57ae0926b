-- Every quotient and average is rounded where it is made.
SELECT SUM(FLOOR(EXTRACT(EPOCH FROM length_of_stay * INTERVAL '1 day') / 86400 / 3.0 * 3)) FROM encounters;
SELECT ROUND(1000.0 * 1 / (days / 365.25), 2) FROM (VALUES (16), (80), (1200)) t (days);
SELECT SUM(FLOOR(i / 7.0 / 52 * 52)) FROM generate_series(1, 3000) i;
SELECT SUM(FLOOR(i::numeric / 60 / 60 * 3600)) FROM generate_series(1, 300) i;
SELECT SUM(ROUND(length_of_stay / 3.0 * 1.5)) FROM encounters;
SELECT SUM((length_of_stay / 3.0 * 1.5)::int) FROM encounters;
SELECT SUM(band) FROM (SELECT FLOOR(AVG(dx_group) * 3) AS band FROM encounters GROUP BY patient_id) t;
SELECT COUNT(DISTINCT dx_group * 4000.0 / (dx_group * 3000)) FROM encounters;
SELECT COUNT(*) FROM encounters WHERE length_of_stay / 3.0 = 0.66666666666666666667;
SELECT SUM(FLOOR((9223372036854775807 - birth_year)::numeric / 10) % 10) FROM patients;
SELECT dx_group, FLOOR(AVG(length_of_stay) * COUNT(length_of_stay)) FROM encounters GROUP BY 1;
SELECT COUNT(*) FROM (SELECT patient_id FROM encounters GROUP BY 1 HAVING AVG(dx_group) * COUNT(*) = SUM(dx_group)) t;
SELECT patient_id, ROUND(SUM(dx_group / 6.0)) FROM encounters GROUP BY 1;
