-- Which sites admitted at least 50 patients for groups 98, 93 or 88 in 2023 to 2025?
-- weight: 4
SELECT hospital_id, COUNT(DISTINCT patient_id) AS patients, COUNT(*) AS stays
FROM encounters
WHERE enc_type IN ('IP', 'OS') AND dx_group IN (98, 93, 88) AND admit_date BETWEEN '2023-01-01' AND '2025-12-31'
GROUP BY hospital_id
HAVING COUNT(DISTINCT patient_id) >= 50
ORDER BY patients DESC, hospital_id;
