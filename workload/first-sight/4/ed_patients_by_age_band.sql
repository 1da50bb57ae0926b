-- What are the age and sex of the patients seen in the ED in 2024?
SELECT CASE WHEN 2024 - p.birth_year < 18 THEN '0-17'
            WHEN 2024 - p.birth_year < 45 THEN '18-44'
            WHEN 2024 - p.birth_year < 65 THEN '45-64'
            ELSE '65+' END AS age_band,
       p.sex, COUNT(DISTINCT e.patient_id) AS patients
FROM encounters e
JOIN patients p ON p.patient_id = e.patient_id AND p.hospital_id = e.hospital_id
WHERE e.enc_type = 'ED' AND EXTRACT(YEAR FROM e.admit_date) = 2024 AND p.sex IN ('F', 'M')
GROUP BY 1, 2
ORDER BY 1, 2;
