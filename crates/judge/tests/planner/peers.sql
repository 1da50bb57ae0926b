-- Each patient has three tests on one day, and each query tells them apart.
SELECT ward, COUNT(*) FROM (SELECT ward, test, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY day) AS n FROM labs) t
WHERE test = 'hiv' AND n = 2 GROUP BY 1 ORDER BY 1;

SELECT test, COUNT(*) FROM (SELECT test, ROW_NUMBER() OVER (PARTITION BY patient_id) AS n FROM labs) t WHERE n = 1 GROUP BY 1 ORDER BY 1;

SELECT test, COUNT(*) FROM (SELECT DISTINCT ON (patient_id) test FROM labs) t GROUP BY 1 ORDER BY 1;

SELECT test, next, COUNT(*) FROM (SELECT test, LEAD(test) OVER (PARTITION BY patient_id ORDER BY day) AS next FROM labs) t
GROUP BY 1, 2 ORDER BY 1, 2;

SELECT first, COUNT(*) FROM (SELECT FIRST_VALUE(test) OVER (PARTITION BY patient_id ORDER BY day) AS first FROM labs) t GROUP BY 1 ORDER BY 1;

SELECT last, COUNT(*) FROM (SELECT LAST_VALUE(test) OVER (PARTITION BY patient_id ORDER BY day) AS last FROM labs) t GROUP BY 1 ORDER BY 1;

SELECT first, COUNT(*) FROM (
  SELECT FIRST_VALUE(test) OVER (PARTITION BY patient_id ORDER BY day RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) AS first FROM labs) t
GROUP BY 1 ORDER BY 1;

SELECT test, COUNT(*) FROM (SELECT test, COUNT(*) OVER (PARTITION BY patient_id ORDER BY day ROWS UNBOUNDED PRECEDING) AS n FROM labs) t
WHERE n = 1 GROUP BY 1 ORDER BY 1;

SELECT test, COUNT(*) FROM (SELECT test, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY ward) AS n FROM labs) t
WHERE n = 2 GROUP BY 1 ORDER BY 1;

SELECT first, COUNT(*) FROM (SELECT (SELECT b.test FROM labs b WHERE b.patient_id = a.patient_id LIMIT 1) AS first FROM labs a) t
GROUP BY 1 ORDER BY 1;
