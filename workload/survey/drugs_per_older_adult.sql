-- How many different drugs did people over 65 fill in 2024?
-- weight: 4
SELECT n_drugs, COUNT(*) AS people FROM (
  SELECT m.patient_id, COUNT(DISTINCT m.drug_id) AS n_drugs
  FROM medications m JOIN patients p ON p.patient_id = m.patient_id
  WHERE p.birth_year < 1959 AND DATE_PART('year', m.start_date) = 2024 GROUP BY m.patient_id) t
GROUP BY n_drugs ORDER BY n_drugs;
