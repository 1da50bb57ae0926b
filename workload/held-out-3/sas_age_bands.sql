-- weight: 6
-- What are the 2025 age bands of patients with an O66 code?
SELECT CASE WHEN 2025 - a.birth_year < 18 THEN '00-17' WHEN 2025 - a.birth_year < 45 THEN '18-44' WHEN 2025 - a.birth_year < 65 THEN '45-64' ELSE '65+' END AS agegrp, COUNT(DISTINCT a.patient_id) AS n_patients
FROM patients AS a, encounters AS b
WHERE a.patient_id = b.patient_id AND SUBSTR(b.dx_code, 1, 3) = 'O66'
GROUP BY 1 ORDER BY 1;
