-- Small numbers keep their significant digits.
SELECT dx_group FROM encounters GROUP BY 1 ORDER BY EXP(-40.0 - dx_group % 7 * 3), 1 LIMIT 1;
SELECT dx_group, EXP(-30.0 - dx_group % 7 * 3) AS p FROM encounters GROUP BY 1 ORDER BY p, 1;
SELECT EXP(-100) > 0;
SELECT ROUND(1 / SQRT(VAR_SAMP(charge / 1e9)), 2) FROM encounters;
SELECT SUM(FLOOR(POWER(SQRT(length_of_stay), 2))) FROM encounters;
SELECT CORR(charge / 1e18, length_of_stay) FROM encounters;
SELECT SIGN(x * x) FROM (SELECT charge * 0.000000000000000000000000001 AS x FROM encounters) t;
SELECT dx_group FROM encounters ORDER BY 1.0::float / (length_of_stay * 1000000000000000 + 1), 1 LIMIT 1;
SELECT dx_group FROM encounters GROUP BY 1 ORDER BY EXP(-2.3 * AVG(length_of_stay % 50)), 1 LIMIT 1;
SELECT COUNT(*) FROM encounters WHERE EXP(-90 - dx_group / 100.0) > 0;
SELECT dx_group FROM (SELECT dx_group, EXP(-45 - dx_group / 100.0) AS p FROM encounters GROUP BY 1) t ORDER BY p, dx_group;
SELECT COUNT(DISTINCT 1.0 / (1e10 + dx_group)) FROM encounters;
WITH t AS (SELECT 1.0 / (1e10 + dx_group) AS r FROM encounters) SELECT COUNT(*) FROM t WHERE r = (SELECT MAX(r) FROM t);
