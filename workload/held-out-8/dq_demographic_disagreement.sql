-- Among people known to several hospitals, how often do birth year, sex or race disagree?
-- weight: 1
SELECT COUNT(*) AS linked, COUNT(*) FILTER (WHERE years > 1) AS birth_conflict,
       COUNT(*) FILTER (WHERE sexes > 1) AS sex_conflict, COUNT(*) FILTER (WHERE races > 1) AS race_conflict
FROM (SELECT patient_id, COUNT(DISTINCT birth_year) AS years, COUNT(DISTINCT sex) AS sexes, COUNT(DISTINCT race) AS races
      FROM patients GROUP BY patient_id HAVING COUNT(*) > 1) x;
