-- Queries that describe a database, with the idioms that OHDSI's SqlRender writes for PostgreSQL.

-- The mean and the spread of a date.
SELECT MIN(death_date), CAST('1900-01-01' AS DATE) + AVG(CAST(death_date AS DATE) - CAST('1900-01-01' AS DATE))*INTERVAL'1 day',
       ROUND(CAST(STDDEV(CAST(death_date AS DATE) - CAST('1900-01-01' AS DATE)) AS NUMERIC), 1)
FROM public.death;

SELECT CAST((MIN(t.first_day) + ROUND(CAST(AVG(t.days) AS NUMERIC), 0)*INTERVAL'1 day') AS DATE)
FROM (SELECT MIN(drug_era_start_date) OVER () AS first_day, drug_era_start_date - MIN(drug_era_start_date) OVER () AS days FROM drug_era) t;

-- Percentiles by numbering the rows.
SELECT MIN(CASE WHEN n < .25 * total THEN 9999 ELSE days END), MIN(CASE WHEN n < .50 * total THEN 9999 ELSE days END), AVG(1.0 * days)
FROM (SELECT v.days, ROW_NUMBER() OVER (ORDER BY v.days) n, (SELECT COUNT(*) FROM visit_occurrence WHERE visit_concept_id = 9201) total
      FROM (SELECT (CAST(visit_end_date AS DATE) - CAST(visit_start_date AS DATE)) + 1 AS days FROM visit_occurrence WHERE visit_concept_id = 9201) v) o;

SELECT (SELECT MIN(d) FROM (SELECT drug_exposure_start_date d, NTILE(4) OVER (ORDER BY drug_exposure_start_date) q FROM drug_exposure) t WHERE q = 2),
       (SELECT DISTINCT PERCENTILE_DISC(0.75) WITHIN GROUP (ORDER BY days_supply) FROM drug_exposure);

-- Percentiles by accumulating a histogram.
WITH ages (age) AS (SELECT EXTRACT(YEAR FROM MIN(observation_period_start_date)) - year_of_birth FROM person JOIN observation_period USING (person_id) GROUP BY person_id, year_of_birth),
counts AS (SELECT age, COUNT(*) n, ROW_NUMBER() OVER (ORDER BY age) place FROM ages GROUP BY age),
so_far AS (SELECT a.age, SUM(b.n) reached FROM counts a JOIN counts b ON b.place <= a.place GROUP BY a.age),
overall AS (SELECT CAST(AVG(1.0 * age) AS NUMERIC) mean, CAST(STDDEV(age) AS DOUBLE PRECISION) spread, COUNT(*) total FROM ages)
SELECT mean, spread, MIN(CASE WHEN reached >= .9 * total THEN age END) FROM so_far CROSS JOIN overall GROUP BY mean, spread, total;

-- Bands of age, as text.
SELECT CONCAT(CAST(FLOOR(age / 10) * 10 AS VARCHAR), ' to ', CAST(FLOOR(age / 10) * 10 + 9 AS VARCHAR)), g.concept_name, COUNT(*)
FROM (SELECT EXTRACT(YEAR FROM condition_era_start_date) - year_of_birth AS age, gender_concept_id FROM condition_era e JOIN person p ON p.person_id = e.person_id) a
JOIN concept g ON g.concept_id = a.gender_concept_id GROUP BY 1, 2 ORDER BY 1, 2;

SELECT CAST(FLOOR((2020 - year_of_birth) / 10) * 10 AS VARCHAR(3)) || '-' || CAST(CEILING((2020.5 - year_of_birth) / 10) * 10 AS VARCHAR), COUNT(*) FROM person GROUP BY 1;

-- Seasons, months and lengths.
SELECT CASE WHEN EXTRACT(MONTH FROM visit_start_date) * 100 + EXTRACT(DAY FROM visit_start_date) BETWEEN 321 AND 620 THEN 'spring' ELSE 'other' END, COUNT(*)
FROM visit_occurrence GROUP BY 1;

SELECT (extract(year from age(CAST(observation_period_end_date AS DATE), CAST(observation_period_start_date AS DATE)))*12
      + extract(month from age(CAST(observation_period_end_date AS DATE), CAST(observation_period_start_date AS DATE)))), COUNT(*)
FROM observation_period GROUP BY 1;

SELECT m.first_day, COUNT(DISTINCT o.person_id) FROM observation_period o JOIN (
    SELECT DISTINCT TO_DATE(TO_CHAR(EXTRACT(YEAR FROM death_date),'0000')||'-'||TO_CHAR(EXTRACT(MONTH FROM death_date),'00')||'-'||TO_CHAR(1,'00'), 'YYYY-MM-DD') AS first_day,
           (DATE_TRUNC('MONTH', death_date) + INTERVAL '1 MONTH - 1 day')::DATE AS last_day FROM death) m
  ON o.observation_period_start_date <= m.first_day AND o.observation_period_end_date >= m.last_day GROUP BY 1;

SELECT COUNT(*) FROM visit_occurrence WHERE date_part('day', visit_end_datetime - visit_start_datetime) >= 5 AND visit_start_datetime > (visit_end_datetime + -30*INTERVAL'1 day');

-- Shares, as text.
SELECT CAST(CAST(1.0 * COUNT(days_supply) / COUNT(*) AS NUMERIC) AS VARCHAR(255)), CAST(ROUND(CAST(100.0 * COUNT(days_supply) / COUNT(*) AS NUMERIC), 2) AS VARCHAR) || '%' FROM drug_exposure;

SELECT SIGN(COUNT(*)), SUM(POWER(CAST(2 AS BIGINT), month_of_birth)), LN(CAST((COUNT(*)) AS REAL)), LOG(10, CAST((MAX(year_of_birth)) AS NUMERIC)) FROM person;

-- Places, sites and providers.
SELECT SUBSTRING(l.zip, 1, 3), LEFT(l.zip, 1), l.state, COUNT(DISTINCT p.person_id) FROM person p JOIN location l ON p.location_id = l.location_id WHERE l.zip IS NOT NULL GROUP BY 1, 2, 3;

SELECT COALESCE(c.concept_name, 'none'), COUNT(*) FROM drug_exposure d LEFT JOIN provider r ON r.provider_id = d.provider_id
LEFT JOIN concept c ON c.concept_id = r.specialty_concept_id GROUP BY 1 ORDER BY 2 DESC;

SELECT c.concept_name, COUNT(*) FROM care_site s, concept c WHERE s.place_of_service_concept_id = c.concept_id GROUP BY c.concept_name;

-- What goes with what.
SELECT i.concept_name, COUNT(DISTINCT e.person_id), SUM(e.drug_exposure_count) FROM drug_era e
JOIN concept_ancestor a ON a.descendant_concept_id = e.drug_concept_id JOIN concept i ON i.concept_id = a.ancestor_concept_id AND i.concept_class_id = 'ATC'
WHERE DATE '2024-01-01' BETWEEN i.valid_start_date AND i.valid_end_date GROUP BY 1;

SELECT n.concept_name, COUNT(*) FROM observation_period d JOIN condition_era e ON e.person_id = d.person_id AND e.condition_era_start_date >= (d.observation_period_end_date + -90*INTERVAL'1 day')
JOIN concept n ON n.concept_id = e.condition_concept_id GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5;

SELECT COUNT(*), AVG(gap) FROM (
    SELECT CAST(LEAD(drug_exposure_start_date) OVER (PARTITION BY person_id, drug_concept_id ORDER BY drug_exposure_start_date, drug_exposure_id) AS DATE) - CAST(drug_exposure_end_date AS DATE) gap
    FROM drug_exposure) t WHERE gap > 0;

SELECT CHAR_LENGTH(condition_source_value), STRPOS(condition_source_value, '1'), COUNT(*) FROM condition_occurrence
WHERE condition_source_value <> '' GROUP BY 1, 2;

SELECT CAST(value_as_number AS INTEGER) / 50, MAX(CAST(value_as_number AS NUMERIC)), VARIANCE(value_as_number) FROM observation GROUP BY 1;

SELECT PUBLIC.PERSON.gender_concept_id, COUNT(person.person_id) FROM PUBLIC.PERSON GROUP BY public.person.gender_concept_id;

SELECT c.concept_name, r.relationship_id, 'to' AS direction FROM concept c, concept_relationship r WHERE c.concept_id = r.concept_id_2 AND c.concept_code = 'X3'
AND STRPOS(LOWER(REPLACE(REPLACE(c.concept_name, ' ', ''), '-', '')), LOWER('drug')) > 0;

SELECT TO_CHAR(visit_start_date, 'YYYYMMDD'), TO_DATE('20190304', 'yyyymmdd'), CAST(visit_start_datetime AS DATE), CAST(visit_end_date AS VARCHAR(7)) FROM visit_occurrence
WHERE visit_start_date > '20200101' AND visit_end_date < CAST('2023-1-1' AS DATE);

SELECT COUNT(*) FROM person WHERE birth_datetime > (CAST('19700101' AS DATE) + 1*INTERVAL'1 day') OR CAST(birth_datetime AS DATE) < TO_DATE(CAST(19500101 AS VARCHAR), 'yyyymmdd');
