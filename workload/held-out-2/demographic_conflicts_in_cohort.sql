-- Among group 201 patients registered at several sites, how often do the sites disagree on sex, birth year or race?
-- weight: 2
SELECT COUNT(*) AS multi_site, SUM(CAST(sexes > 1 AS INTEGER)) AS sex_conflict,
       SUM(CAST(year_gap > 0 AS INTEGER)) AS birth_year_conflict, SUM(CAST(races > 1 AS INTEGER)) AS race_conflict
FROM (SELECT patient_id, COUNT(DISTINCT sex) AS sexes, COUNT(DISTINCT race) AS races, MAX(birth_year) - MIN(birth_year) AS year_gap
      FROM patients WHERE patient_id IN (SELECT patient_id FROM encounters WHERE dx_group = 201)
      GROUP BY patient_id HAVING COUNT(DISTINCT hospital_id) > 1) x;
