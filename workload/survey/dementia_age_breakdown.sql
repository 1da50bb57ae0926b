-- Age breakdown of people with dementia.
-- weight: 14
SELECT CASE WHEN 2025 - birth_year < 65 THEN '< 65 years old' WHEN 2025 - birth_year < 75 THEN '65-74 years old'
            WHEN 2025 - birth_year < 85 THEN '75-84 years old' ELSE '>= 85 years old' END AS age_range,
       COUNT(DISTINCT patient_id) AS item_count
FROM patients
WHERE patient_id IN (SELECT DISTINCT f.patient_id FROM encounters f WHERE f.dx_code LIKE 'D66%')
GROUP BY 1 ORDER BY 1;
