-- Each operation on floats is rounded to 53 bits.
SELECT FLOOR(100 * (COUNT(*) FILTER (WHERE encounter_id <= 29)::float / COUNT(*))) FROM encounters WHERE encounter_id <= 100;
SELECT SUM(FLOOR(charge::float * 100)) FROM encounters;
SELECT COUNT(*) FROM encounters WHERE encounter_id <= (SELECT PERCENTILE_CONT(0.7) WITHIN GROUP (ORDER BY encounter_id) FROM encounters WHERE encounter_id <= 91);
SELECT SUM(CEIL(100 * c)) FROM (SELECT CUME_DIST() OVER (ORDER BY encounter_id) AS c FROM encounters WHERE encounter_id <= 100) t;
SELECT COUNT(DISTINCT (9223372036854775807 - birth_year)::float) FROM patients;
SELECT FLOOR(EXP(LN(8))), FLOOR(POWER(1000, 1.0 / 3));
