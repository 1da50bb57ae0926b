-- How many people's first statin came before their first lipid code?
-- weight: 10
SELECT COUNT(DISTINCT p.patient_id) FROM patients p
WHERE (SELECT MIN(start_date) FROM medications m WHERE m.patient_id = p.patient_id AND drug_id IN (1714, 2951)) < (SELECT MIN(admit_date) FROM encounters e WHERE e.patient_id = p.patient_id AND dx_group = 520);
