-- What share dies within a year of the first code, for six serious conditions?
-- weight: 4
SELECT f.dx_group, COUNT(DISTINCT f.patient_id) AS n, COUNT(DISTINCT CASE WHEN p.death_date < f.d + INTERVAL '1 year' THEN f.patient_id END) AS died
FROM (SELECT patient_id, dx_group, MIN(admit_date) AS d FROM encounters WHERE dx_group IN (304, 299, 510, 186, 397, 78) GROUP BY patient_id, dx_group) f JOIN patients p ON p.patient_id = f.patient_id
WHERE f.d < '2025-01-01' GROUP BY f.dx_group ORDER BY f.dx_group;
