-- How many people does each hospital itself have with both diabetes and heart failure codes?
-- weight: 12
SELECT hospital_id, COUNT(*) AS n FROM (SELECT hospital_id, patient_id FROM encounters WHERE dx_group IN (309, 304) GROUP BY hospital_id, patient_id HAVING MIN(dx_group) <> MAX(dx_group)) t GROUP BY hospital_id ORDER BY n DESC, hospital_id;
