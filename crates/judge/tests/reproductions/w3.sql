-- W3. A fraction differs from its own maximum, mean or median.
INSERT INTO encounters VALUES
  (1, 1, 1, '2020-01-01', 0, 'IP', 1, 'E04', 1, 1), (1, 1, 2, '2020-01-02', 1, 'IP', 1, 'E04', 1, 1), (1, 1, 3, '2020-01-03', 1, 'IP', 1, 'E04', 1, 1),
  (2, 1, 4, '2020-01-01', 0, 'IP', 2, 'E04', 1, 1), (2, 1, 5, '2020-01-02', 0, 'IP', 2, 'E04', 1, 1), (2, 1, 6, '2020-01-03', 0, 'IP', 2, 'E04', 1, 1),
  (2, 1, 7, '2020-01-04', 0, 'IP', 2, 'E04', 1, 1), (2, 1, 8, '2020-01-05', 0, 'IP', 2, 'E04', 1, 1), (2, 1, 9, '2020-01-06', 1, 'IP', 2, 'E04', 1, 1);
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
