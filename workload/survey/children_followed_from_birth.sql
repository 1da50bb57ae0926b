-- How many children were seen in their birth year and again at five or older?
-- weight: 10
SELECT COUNT(DISTINCT p.patient_id) FROM patients p
WHERE p.birth_year >= 2011 AND EXISTS (SELECT 1 FROM encounters e WHERE e.patient_id = p.patient_id AND EXTRACT(YEAR FROM e.admit_date) = p.birth_year)
  AND EXISTS (SELECT 1 FROM encounters e WHERE e.patient_id = p.patient_id AND EXTRACT(YEAR FROM e.admit_date) >= p.birth_year + 5);
