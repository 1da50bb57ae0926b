-- How many children have had one of a list of rare diagnosis groups?
-- weight: 2
SELECT COUNT(DISTINCT e.patient_id) AS children
FROM encounters e, patients p
WHERE e.patient_id = p.patient_id AND e.dx_group IN (211, 212, 305, 418) AND EXTRACT(YEAR FROM e.admit_date) - p.birth_year < 18;
