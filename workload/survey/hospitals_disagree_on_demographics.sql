-- For how many people do registrations disagree on sex, birth year or race?
-- weight: 3
SELECT COUNT(*) AS linked, SUM((sexes > 1)::int) AS sex_conflict, SUM((spread > 0)::int) AS birth_conflict, SUM((races > 1)::int) AS race_conflict
FROM (SELECT patient_id, COUNT(DISTINCT sex) AS sexes, MAX(birth_year) - MIN(birth_year) AS spread, COUNT(DISTINCT race) AS races
      FROM patients GROUP BY patient_id HAVING COUNT(*) > 1) t;
