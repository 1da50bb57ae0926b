-- Rows that must differ, nearest dates, bands of a difference, and windows that skip peers.
SELECT x.k, x.d, x.v, EXISTS (SELECT 1 FROM b y WHERE y.k = x.k AND y.v <> x.v AND y.d <= x.d AND x.d <= y.d + y.v) FROM a x;
SELECT x.k, x.d, x.v, (SELECT MAX(y.v) FROM b y WHERE y.k = x.k AND y.v <> x.v AND y.d <= x.d) FROM a x;
SELECT x.k, x.d, x.v, EXISTS (SELECT 1 FROM b y WHERE y.k = x.k AND y.v < x.v AND y.d <= x.d + x.v AND x.d <= y.d + y.v) FROM a x;
SELECT k, d, v, CASE WHEN n IS NULL THEN 0 WHEN n - d - v <= 4 THEN 1 WHEN n - d - v >= 9 THEN 2 END FROM (SELECT *, (SELECT MIN(y.d) FROM b y WHERE y.k = x.k AND y.d > x.d + x.v) AS n FROM a x) t;
SELECT k, d, v FROM (SELECT *, (SELECT MAX(y.d) FROM b y WHERE y.k = x.k AND y.d < x.d + x.v) AS n FROM a x) t WHERE d + v - n BETWEEN 2 AND 6;
SELECT (a.v - p.v) / 4, COUNT(DISTINCT a.k), COUNT(*) FROM a JOIN p USING (k) GROUP BY 1;
SELECT k, d, v, w FROM (SELECT *, LAG(d + v) OVER o AS e, LAG(v, 1, 77) OVER o AS w FROM a WINDOW o AS (PARTITION BY k ORDER BY d, v * 1000)) t WHERE d - e > 3;
SELECT k, d, v, w FROM (SELECT *, LEAD(d) OVER o AS e, LEAD(v) OVER o AS w FROM a WINDOW o AS (PARTITION BY k ORDER BY d, v * 1000 DESC)) t WHERE e IS NULL OR e > d + v + 3;
SELECT k, d, v, CASE WHEN d <= LAG(d + v) OVER (PARTITION BY k ORDER BY d, v * 1000) + 3 THEN 0 ELSE 1 END FROM a WHERE v IS NOT NULL;
SELECT k, d, v, CASE WHEN d > LAG(d + v) OVER (PARTITION BY k ORDER BY d DESC, v * 1000) + 2 THEN 0 ELSE 1 END FROM a;
SELECT k, MIN(v + 3), MAX(d + v), MIN(v * 1000) FROM b WHERE v <> 2 GROUP BY k;

-- Ranges of a difference, few rows for each key, and an equality beside a band.
SELECT x.k, x.d, (SELECT COUNT(*) FROM b y WHERE y.k = x.k AND ABS(y.d - x.d) BETWEEN 2 AND 9) FROM a x;
SELECT x.k, x.d, x.v, EXISTS (SELECT 1 FROM b y WHERE y.k = x.k AND (x.d - y.d IN (1, 4) OR y.d NOT BETWEEN x.d - 20 AND x.d + 3)) FROM a x;
SELECT x.k, x.d, (SELECT SUM(y.v) FROM (SELECT k, v, MIN(d) AS d FROM b WHERE v IN (1, 2, 9) GROUP BY k, v) y WHERE y.k = x.k AND (y.d - x.d) % 3 <> 1) FROM a x;
SELECT x.k, x.v, (SELECT SUM(y.v) FROM b y WHERE y.k = x.k AND y.d - x.d BETWEEN 2 AND 30) FROM (SELECT k, v, MIN(d) AS d FROM a WHERE v < 1 OR v IS NULL GROUP BY k, v) x;
SELECT x.k, x.d, x.v, EXISTS (SELECT 1 FROM p y WHERE y.k = x.k AND y.v / 4 = x.v / 4 AND y.d - x.d BETWEEN -9 AND 20) FROM a x;
SELECT x.k, x.d, (SELECT COUNT(*) FROM (SELECT k, v, MIN(d) AS d FROM b WHERE v BETWEEN 0 AND 9 GROUP BY k, v) y WHERE y.k = x.k AND y.d > DATE '1970-01-03' AND y.v <> 4 AND ABS(y.d - x.d) >= 2) FROM a x;
SELECT x.k, x.d, (SELECT SUM(y.v) FROM b y WHERE y.k = x.k AND x.d - y.d BETWEEN 2 AND 7), (SELECT MAX(y.v) FROM a y WHERE y.k = x.k AND y.d - x.d >= 5) FROM a x;
SELECT k, d, v, w FROM (SELECT *, LEAD(d) OVER o AS e, LEAD(v) OVER o AS w FROM (SELECT DISTINCT k, d, v / 4 AS v FROM a WHERE v >= 0) s WINDOW o AS (PARTITION BY k ORDER BY d, v)) t WHERE e IS NULL OR e > d + v;
SELECT k, d, v FROM (SELECT *, LEAD(d) OVER o AS e, LAG(d) OVER o AS b FROM (SELECT DISTINCT k, d, v / 8 AS v FROM a WHERE v >= 0) s WINDOW o AS (PARTITION BY k ORDER BY d, v)) t WHERE (e IS NULL OR e > d + v) AND (b IS NULL OR b < d);
