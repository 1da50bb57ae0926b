-- weight: 7
-- How many adults with a T58 code since 2022 have no death recorded anywhere?
SELECT COUNT(DISTINCT e.patient_id) AS n
FROM encounters e JOIN patients p USING (patient_id, hospital_id)
WHERE e.dx_code LIKE 'T58%' AND e.admit_date >= DATE '2022-01-01' AND p.birth_year <= 2007
  AND e.patient_id NOT IN (SELECT patient_id FROM patients WHERE death_date IS NOT NULL);
