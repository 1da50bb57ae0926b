-- How many people had a stroke under 50 with no earlier hypertension, diabetes or fibrillation?
-- weight: 10
SELECT COUNT(DISTINCT s.patient_id) FROM encounters s JOIN patients p USING (patient_id)
WHERE s.dx_group = 510 AND s.admit_date < MAKE_DATE(p.birth_year + 50, 7, 1)
  AND 0 = (SELECT COUNT(*) FROM encounters r WHERE r.patient_id = s.patient_id AND r.dx_group IN (98, 309, 515) AND r.admit_date <= s.admit_date);
