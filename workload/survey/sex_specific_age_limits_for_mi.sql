-- How many people had a premature infarction: men under 55, women under 65?
-- weight: 10
SELECT COUNT(DISTINCT e.patient_id) FROM encounters e, patients p
WHERE e.patient_id = p.patient_id AND e.dx_group = 299
  AND ((p.sex = 'M' AND DATE_PART('year', e.admit_date) - p.birth_year < 55) OR (p.sex = 'F' AND DATE_PART('year', e.admit_date) - p.birth_year < 65));
