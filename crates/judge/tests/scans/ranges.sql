SELECT x.k, x.d, x.v, (SELECT MIN(y.d) FROM a y WHERE y.k = x.k AND y.d > x.d + x.v) FROM a x;
SELECT x.k, x.d, x.v, (SELECT MAX(y.d) FROM b y WHERE y.k = x.k AND y.d BETWEEN x.d - 4 AND x.d + x.v) FROM a x;
SELECT x.k, x.d, x.v, (SELECT MIN(y.d + y.v) FROM b y WHERE y.k = x.k AND y.d + y.v BETWEEN x.d AND x.d + 2 * x.v) FROM a x;
SELECT x.k, x.d, (SELECT COUNT(*) FROM b y WHERE y.k = x.k AND x.d BETWEEN y.d AND y.d + y.v + 3) FROM a x;
SELECT x.k, x.d, x.v, (SELECT SUM(y.v) FROM a y WHERE y.k = x.k AND y.d BETWEEN x.d AND x.d + x.v + 3) FROM a x;
SELECT x.k, x.d, (SELECT MIN(y.d) FROM b y WHERE y.k = x.k AND x.d BETWEEN y.d AND y.d + y.v) FROM a x;
SELECT x.k, x.d, (SELECT MAX(y.d + y.v + 1) FROM b y WHERE y.k = x.k AND x.d BETWEEN y.d AND y.d + y.v) FROM a x;
SELECT x.k, x.d, x.v, EXISTS (SELECT 1 FROM p y WHERE y.k = x.k AND y.d BETWEEN x.d AND x.d + x.v) FROM a x;
SELECT x.k, x.d, (SELECT MAX(y.v) FROM a y WHERE y.k = x.k AND y.d >= x.d) FROM p x;
