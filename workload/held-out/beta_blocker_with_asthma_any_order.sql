-- How many people have had both a beta blocker and an asthma inhaler, but no heart failure?
-- weight: 10
SELECT COUNT(DISTINCT b.patient_id) FROM medications b JOIN medications i ON i.patient_id = b.patient_id AND i.drug_id IN (93, 1330) LEFT JOIN encounters h ON h.patient_id = b.patient_id AND h.dx_group = 304
WHERE b.drug_id IN (562, 647) AND h.dx_group IS NULL;
