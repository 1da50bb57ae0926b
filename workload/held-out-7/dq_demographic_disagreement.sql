-- Among people known to several hospitals, how often do the hospitals disagree on demographics?
-- weight: 1
SELECT COUNT(*) AS shared_patients,
       SUM(CASE WHEN n_birth > 1 THEN 1 ELSE 0 END) AS birth_year_conflicts,
       SUM(CASE WHEN n_sex > 1 THEN 1 ELSE 0 END) AS sex_conflicts,
       SUM(CASE WHEN n_race > 1 THEN 1 ELSE 0 END) AS race_conflicts
FROM (
  SELECT patient_id, COUNT(DISTINCT birth_year) AS n_birth, COUNT(DISTINCT sex) AS n_sex, COUNT(DISTINCT race) AS n_race
  FROM patients GROUP BY patient_id HAVING COUNT(*) > 1
) s;
