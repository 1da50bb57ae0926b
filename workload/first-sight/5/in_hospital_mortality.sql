-- What is in-hospital mortality by age group for admissions since 2019?
SELECT CASE WHEN EXTRACT(YEAR FROM e.admit_date) - p.birth_year >= 80 THEN '80+'
            WHEN EXTRACT(YEAR FROM e.admit_date) - p.birth_year >= 65 THEN '65-79'
            ELSE '0-64' END AS age_group,
       COUNT(*) AS admissions,
       SUM(CASE WHEN p.death_date BETWEEN e.admit_date AND e.admit_date + e.length_of_stay THEN 1 ELSE 0 END) AS deaths
FROM encounters e
JOIN (SELECT patient_id, MIN(birth_year) AS birth_year, MIN(death_date) AS death_date FROM patients GROUP BY patient_id) p
  ON p.patient_id = e.patient_id
WHERE e.enc_type = 'IP' AND e.admit_date BETWEEN '2019-01-01' AND '2025-12-31'
GROUP BY 1
ORDER BY 1;
