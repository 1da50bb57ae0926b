-- A fraction equals its own maximum, mean and median.
WITH r AS (SELECT charge / length_of_stay AS x FROM encounters WHERE length_of_stay > 0)
SELECT COUNT(*) FROM r WHERE x <= (SELECT PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY x) FROM r);
SELECT COUNT(*) FROM (SELECT charge / length_of_stay AS x, AVG(charge / length_of_stay) OVER (PARTITION BY encounter_id) AS mean
  FROM encounters WHERE length_of_stay > 0) t WHERE x > mean;
WITH r AS (SELECT dx_group, AVG(length_of_stay) AS x FROM encounters GROUP BY 1)
SELECT dx_group FROM r WHERE x - (SELECT MAX(x) FROM r) = 0;
WITH r AS (SELECT dx_group, AVG(length_of_stay) AS x FROM encounters GROUP BY 1)
SELECT dx_group FROM r WHERE x >= 1.0 * (SELECT MAX(x) FROM r);
WITH r AS (SELECT dx_group, AVG(length_of_stay) AS x FROM encounters GROUP BY 1)
SELECT MAX(decile) FROM (SELECT FLOOR(10 * x / MAX(x) OVER ()) AS decile FROM r) t;
WITH r AS (SELECT patient_id, AVG(length_of_stay) AS x FROM encounters GROUP BY 1)
SELECT SUM(SQRT(gap)) FROM (SELECT MAX(x) OVER (PARTITION BY patient_id) - x AS gap FROM r) t;
SELECT FLOOR(x * 3) FROM (SELECT 1::float / length_of_stay AS x FROM encounters WHERE length_of_stay = 3 GROUP BY 1) t;
SELECT FLOOR(SUM(1::float / length_of_stay)) FROM (SELECT * FROM encounters WHERE length_of_stay = 3 ORDER BY encounter_id LIMIT 3) t;
SELECT ROUND(AVG(x)) FROM (SELECT AVG(v) AS x FROM (VALUES (1, 0), (1, 0), (1, 1), (2, 0), (2, 0), (2, 1),
  (3, 0), (3, 0), (3, 0), (3, 0), (3, 0), (3, 5)) t (g, v) GROUP BY g) t;
WITH g AS (SELECT dx_group, AVG(length_of_stay) AS mean FROM encounters GROUP BY 1)
SELECT MAX(FLOOR(100 * mean / best)) FROM (SELECT mean, MAX(mean) OVER () AS best FROM g) t;
WITH g AS (SELECT dx_group, AVG(length_of_stay) AS mean FROM encounters GROUP BY 1)
SELECT COUNT(*) FROM g WHERE 100 * mean >= (SELECT 100 * MAX(mean) FROM g);
WITH g AS (SELECT dx_group, AVG(length_of_stay) AS mean FROM encounters GROUP BY 1)
SELECT dx_group, FLOOR(10 * (mean - low) / (high - low)) FROM g, (SELECT MIN(mean) AS low, MAX(mean) AS high FROM g) ends;
WITH g AS (SELECT dx_group, AVG(length_of_stay) AS mean FROM encounters GROUP BY 1)
SELECT dx_group, SIGN(mean - (SELECT PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY mean) FROM g)) FROM g;
WITH g AS (SELECT patient_id, enc_type, AVG(1 - length_of_stay) AS mean FROM encounters GROUP BY 1, 2)
SELECT COUNT(*) FROM g a WHERE EXISTS (SELECT 1 FROM g b WHERE b.patient_id = a.patient_id AND b.mean * 100 >= a.mean * 100);
SELECT dx_group, FLOOR(3 * mean), RANK() OVER (ORDER BY mean)
FROM (SELECT dx_group, AVG(1 - length_of_stay::float) AS mean FROM encounters GROUP BY 1) g;
SELECT DATE_TRUNC('hour', t), DATE_TRUNC('minute', t), DATE_TRUNC('second', t), DATE_TRUNC('hour', d) FROM (SELECT admit_date - INTERVAL '50 years' + dx_group * INTERVAL '1234.567 seconds' AS t, admit_date AS d FROM encounters) e;
