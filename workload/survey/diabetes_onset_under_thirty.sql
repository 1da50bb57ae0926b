-- How many people were under 30 at their first diabetes code and have had insulin?
-- weight: 11
SELECT COUNT(*) FROM (
  SELECT e.patient_id FROM encounters e JOIN patients p ON p.patient_id = e.patient_id JOIN medications m ON m.patient_id = e.patient_id
  WHERE e.dx_group = 309 AND m.drug_id = 477 GROUP BY e.patient_id
  HAVING MIN(EXTRACT(YEAR FROM e.admit_date) - p.birth_year) < 30) t1d;
