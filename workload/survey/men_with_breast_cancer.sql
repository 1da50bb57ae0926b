-- How many men have two or more breast cancer codes?
-- weight: 10
SELECT COUNT(*) FROM (SELECT e.patient_id FROM patients p INNER JOIN encounters e ON e.patient_id = p.patient_id
  WHERE p.sex = 'M' AND e.dx_code ILIKE 's82%' GROUP BY e.patient_id HAVING COUNT(DISTINCT (e.hospital_id, e.encounter_id)) >= 2) t;
