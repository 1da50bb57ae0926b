-- W3. A fraction differs from its own maximum, mean or median.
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

-- W4. Equal fractions are different keys: 746 rows for 2,200.
SELECT length_of_stay / 3.0 FROM encounters WHERE length_of_stay = 1
UNION SELECT length_of_stay * 1.0 / dx_group FROM encounters WHERE length_of_stay = 1 AND dx_group = 3;
SELECT COUNT(*) FROM encounters a, generate_series(1, 20) i WHERE (a.provider_id + i)::float / 3 IN
  (SELECT MAX((provider_id + j)::float / dx_group) FROM encounters, generate_series(1, 20) j GROUP BY encounter_id, j);
SELECT MAX(k) FROM (SELECT DENSE_RANK() OVER (ORDER BY x) AS k FROM (SELECT provider_id::float / 3 AS x FROM encounters
  UNION ALL SELECT MAX(provider_id::float / dx_group) FROM encounters GROUP BY encounter_id) b) c;
SELECT COUNT(DISTINCT x) FROM (SELECT CASE WHEN COUNT(*) > 1 THEN MAX(provider_id::float / dx_group) ELSE 1::float / 3 END AS x
  FROM encounters WHERE provider_id = 1 AND dx_group = 3 GROUP BY enc_type) t;

-- W5. A quotient of a quotient.
SELECT SUM(FLOOR(EXTRACT(EPOCH FROM length_of_stay * INTERVAL '1 day') / 86400 / 3.0 * 3)) FROM encounters;
SELECT ROUND(1000.0 * 1 / (days / 365.25), 2) FROM (VALUES (16), (80), (1200)) t (days);
SELECT SUM(FLOOR(i / 7.0 / 52 * 52)) FROM generate_series(1, 3000) i;
SELECT SUM(FLOOR(i::numeric / 60 / 60 * 3600)) FROM generate_series(1, 300) i;

-- W6. Averages, and quotients under `ROUND` or a cast, differ in whole numbers.
SELECT SUM(ROUND(length_of_stay / 3.0 * 1.5)) FROM encounters;
SELECT SUM((length_of_stay / 3.0 * 1.5)::int) FROM encounters;
SELECT SUM(band) FROM (SELECT FLOOR(AVG(dx_group) * 3) AS band FROM encounters GROUP BY patient_id) t;
SELECT COUNT(DISTINCT encounter_id * 400.0 / (encounter_id * 300)) FROM encounters;
SELECT COUNT(*) FROM encounters WHERE length_of_stay / 3.0 = 0.66666666666666666667;
SELECT SUM(FLOOR((9223372036854775807 - patient_id)::numeric / 10) % 10) FROM patients;
SELECT dx_group, FLOOR(AVG(length_of_stay) * COUNT(length_of_stay)) FROM encounters GROUP BY 1;
SELECT COUNT(*) FROM (SELECT patient_id FROM encounters GROUP BY 1 HAVING AVG(dx_group) * COUNT(*) = SUM(dx_group)) t;
SELECT patient_id, ROUND(SUM(dx_group / 6.0)) FROM encounters GROUP BY 1;

-- W7. Small numbers tie, and sort wrongly.
SELECT dx_group FROM encounters GROUP BY 1 ORDER BY EXP(-40.0 - dx_group * 3) LIMIT 1;
SELECT dx_group, EXP(-30.0 - dx_group * 3) AS p FROM encounters GROUP BY 1 ORDER BY p;
SELECT EXP(-100) > 0;
SELECT ROUND(1 / SQRT(VAR_SAMP(result / 1e9)), 2) FROM labs;
SELECT SUM(FLOOR(POWER(SQRT(length_of_stay), 2))) FROM encounters;
SELECT CORR(charge / 1e18, length_of_stay) FROM encounters;
SELECT SIGN(x * x) FROM (SELECT result * 0.000000000000000000000000001 AS x FROM labs WHERE lab_id = 2) t;
SELECT COUNT(*) FROM encounters WHERE EXP(-90 - dx_group / 100.0) > 0;
SELECT dx_group FROM (SELECT dx_group, EXP(-45 - dx_group / 100.0) AS p FROM encounters GROUP BY 1) t ORDER BY p, dx_group;
SELECT COUNT(DISTINCT 1.0 / (1e10 + dx_group)) FROM encounters;
WITH t AS (SELECT 1.0 / (1e10 + dx_group) AS r FROM encounters) SELECT COUNT(*) FROM t WHERE r = (SELECT MAX(r) FROM t);

-- W8. Floats are exact fractions.
SELECT COUNT(*) FROM labs WHERE result::real >= 5.7;
-- refused
SELECT MAX(charge::real::numeric) FROM encounters;
SELECT FLOOR(100 * (COUNT(*) FILTER (WHERE encounter_id <= 29)::float / COUNT(*))) FROM encounters WHERE encounter_id <= 100;
SELECT SUM(FLOOR(charge::float * 100)) FROM encounters;
SELECT COUNT(*) FROM encounters WHERE encounter_id <= (SELECT PERCENTILE_CONT(0.7) WITHIN GROUP (ORDER BY encounter_id) FROM encounters WHERE encounter_id <= 91);
SELECT SUM(CEIL(100 * c)) FROM (SELECT CUME_DIST() OVER (ORDER BY encounter_id) AS c FROM encounters WHERE encounter_id <= 100) t;
SELECT COUNT(DISTINCT (9223372036854775807 - patient_id)::float) FROM patients;
SELECT FLOOR(EXP(LN(8))), FLOOR(POWER(1000, 1.0 / 3));

-- W11. `CHAR(n)` keeps its padding.
SELECT COUNT(*) FROM labs WHERE unit = 'mg';
SELECT COUNT(DISTINCT unit) FROM labs;
SELECT COUNT(*) FROM labs JOIN units USING (unit);
SELECT COUNT(*) FROM labs WHERE unit = 'g  ';
SELECT COUNT(*) FROM labs WHERE unit LIKE '%g';
SELECT MAX(LENGTH(unit)) FROM labs;

-- W12. An interval from a concatenation multiplies all its parts.
-- refused
SELECT COUNT(*) FROM encounters WHERE admit_date + (length_of_stay || ' days -1 second')::interval >= admit_date + length_of_stay - INTERVAL '1 second';
-- refused
SELECT MAX(admit_date + (length_of_stay || ' days 12 hours')::interval) FROM encounters;
-- refused
SELECT MAX(admit_date + (length_of_stay || ' weeks 1 day')::interval) FROM encounters;

-- W13. "Division by zero" from a value that no row has.
SELECT COUNT(DISTINCT patient_id) FROM medications m JOIN encounters e USING (patient_id)
WHERE e.length_of_stay > 0 AND m.days_supply / e.length_of_stay > 3;
SELECT COUNT(*) FROM (SELECT * FROM encounters WHERE length_of_stay > 0) e
WHERE NOT EXISTS (SELECT 1 FROM medications m WHERE m.patient_id = e.patient_id AND m.days_supply / e.length_of_stay > 3);
SELECT COUNT(*) FROM encounters JOIN patients USING (patient_id) WHERE charge / (2020 - birth_year) > 300;
SELECT COUNT(*) FROM encounters JOIN patients USING (patient_id) WHERE LN(EXTRACT(YEAR FROM admit_date) - birth_year) > 4;

-- W15. Type modifiers are ignored.
-- refused
SELECT COUNT(*) FROM labs WHERE taken_at::timestamp(0) = DATE_TRUNC('day', taken_at) + INTERVAL '12 hours';
-- refused
SELECT COUNT(DISTINCT taken_at::timestamp(0)::date) FROM labs;
-- refused
SELECT DATE '2020-01-01' + '1.6 seconds'::interval(0);
-- refused
SELECT MAX(admit_date + (charge || ' days')::interval day) FROM encounters WHERE charge < 2;

-- W16. A `CASE` has another name than in PostgreSQL.
SELECT CASE WHEN length_of_stay IS NULL THEN 0 ELSE length_of_stay END FROM encounters ORDER BY length_of_stay DESC LIMIT 1;
SELECT (SELECT -lab_id AS patient_id FROM labs WHERE lab_id = p.patient_id) FROM patients p ORDER BY patient_id LIMIT 1;

-- W17. Parentheses around a sort key change it.
SELECT -dx_group AS dx_group FROM encounters GROUP BY encounters.dx_group ORDER BY (dx_group) LIMIT 2;
SELECT DISTINCT ON ((1)) enc_type FROM encounters;
SELECT dx_group, COUNT(*) FROM encounters GROUP BY 1 ORDER BY +2 DESC, 1 LIMIT 2;

-- W18. `LAST_VALUE` loses a subquery's order.
SELECT SUM(v) FROM (SELECT LAST_VALUE(encounter_id) OVER (PARTITION BY patient_id ORDER BY admit_date) AS v
  FROM (SELECT * FROM encounters ORDER BY patient_id, admit_date, encounter_id DESC) s) t;
SELECT SUM(v) FROM (SELECT FIRST_VALUE(encounter_id) OVER (PARTITION BY patient_id ORDER BY admit_date RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) AS v
  FROM (SELECT * FROM encounters ORDER BY patient_id, admit_date, encounter_id DESC) s) t;

-- W19. The text of an interval is misread.
-- refused
SELECT DATE '2020-01-01' + INTERVAL '1 day 2';
-- refused
SELECT COUNT(*) FROM generate_series(DATE '2020-01-01', DATE '2030-01-01', INTERVAL '0.3 years');
-- refused
SELECT COUNT(*) FROM generate_series(DATE '2020-01-01', DATE '2021-01-01', INTERVAL '1.5' MONTH);
-- refused
SELECT COUNT(*) FROM generate_series(DATE '2020-01-01', DATE '2020-01-02', '3600');
SELECT COUNT(*) FROM generate_series(DATE '2020-01-01', DATE '2020-12-31', 7);
-- refused
SELECT SUM(c) FROM (SELECT COUNT(*) OVER (ORDER BY taken_at RANGE '86400' PRECEDING) AS c FROM labs) t;
-- refused
SELECT DATE '2020-01-01' + INTERVAL '1.9 microseconds';

-- W20. `NOT EXISTS` binds too tightly.
SELECT COUNT(*) FROM patients p WHERE NOT EXISTS (SELECT 1 FROM labs l WHERE l.patient_id = p.patient_id) IS DISTINCT FROM (race = 'white');
SELECT NOT EXISTS (SELECT 1) IS NULL;

-- W21. Clauses after a query in parentheses.
(SELECT encounter_id FROM encounters ORDER BY 1 LIMIT 5) OFFSET 2;
(SELECT encounter_id FROM encounters LIMIT 3) ORDER BY 1 DESC;

-- W22. A percentile ignores `USING`.
-- refused
SELECT PERCENTILE_DISC(0.25) WITHIN GROUP (ORDER BY dx_group USING >) FROM encounters;

-- W23. A percentile of many digits escapes its refusal.
-- refused
SELECT PERCENTILE_DISC(0.5500000) WITHIN GROUP (ORDER BY encounter_id) FROM encounters WHERE encounter_id <= 100;
-- refused
SELECT PERCENTILE_DISC(0.6666666666666666667) WITHIN GROUP (ORDER BY encounter_id) FROM encounters;

-- W24. Dates outside the years 1 to 9999.
SELECT MIN(TO_CHAR(COALESCE(death_date, DATE '9999-12-31') + 1, 'YYYY')) FROM patients;
SELECT MAX(COALESCE(death_date, DATE '9999-12-31') + INTERVAL '1 day') FROM patients;
SELECT MIN(EXTRACT(YEAR FROM admit_date - INTERVAL '2021 years')), MIN((admit_date - 800000)::text) FROM encounters;
SELECT MIN((admit_date + INTERVAL '-5000 years 1 hour')::date) FROM encounters;
SELECT MAX(admit_date + 200000000) FROM encounters;

-- W25. Literals get another type.
SELECT ROUND('2.5'), ABS('-7') / 2, + '1' / 2;
-- refused
SELECT SUM(EXTRACT(YEAR FROM AGE(admit_date, '2000-01-01 12:00'))) FROM encounters;
SELECT MIN(GREATEST(admit_date, '2020-01-01 12:00', admit_date::timestamp)) FROM encounters;
SELECT 10 / (-9223372036854775808 + 9223372036854775805);
SELECT DATE '2020-12-31 23:59:60';

-- W26. `USING` keeps the left type.
SELECT SUM(drug_id) / 11 FROM medications JOIN (SELECT 7::bigint AS drug_id) d USING (drug_id);
SELECT ROUND(MAX(result)) FROM labs JOIN (SELECT 6.5::float AS result) d USING (result);
SELECT MAX(admit_date) FROM encounters JOIN (SELECT TIMESTAMP '2020-01-01' AS admit_date) d USING (admit_date);

-- W27. An outer aggregate escapes its refusal.
-- refused
SELECT (SELECT COUNT(DISTINCT (e.dx_group, e.enc_type))) FROM encounters e;
-- refused
SELECT (SELECT MAX(e.dx_group + (SELECT 1))) FROM encounters e;

-- W28. `ILIKE` with a letter as its escape.
SELECT COUNT(*) FROM encounters WHERE dx_code ILIKE 'x%' ESCAPE 'X';

-- W29. A text that goes on in the next line.
-- refused
SELECT 'a'
'b';

-- W31. Errors where PostgreSQL answers.
SELECT TO_DATE('2020-01-31 10:00', 'YYYY-MM-DD');
SELECT TO_DATE('2020/01/31', 'YYYY-MM-DD');
SELECT SUM(COALESCE(birth_year, (SELECT lab_id FROM labs l WHERE l.patient_id = p.patient_id))) FROM patients p;
SELECT E'\t7'::text::int;
-- refused
SELECT 1e20 * 1e20;
