-- At which hospital did people have their first infarction?
-- weight: 12
SELECT hospital_id, COUNT(*) AS n FROM (SELECT DISTINCT ON (patient_id) * FROM encounters WHERE dx_group = 299 ORDER BY patient_id, admit_date, hospital_id) f GROUP BY hospital_id ORDER BY hospital_id;
