-- What share of people seen since 2021 has used telehealth, by decade of birth?
-- weight: 4
SELECT p.birth_year - p.birth_year % 10 AS born, COUNT(DISTINCT e.patient_id) AS seen, COUNT(DISTINCT CASE WHEN e.enc_type = 'TH' THEN e.patient_id END) AS used_telehealth
FROM patients p JOIN encounters e ON e.patient_id = p.patient_id WHERE e.admit_date >= '2021-01-01' AND p.birth_year BETWEEN 1920 AND 2025 GROUP BY 1 ORDER BY 1;
