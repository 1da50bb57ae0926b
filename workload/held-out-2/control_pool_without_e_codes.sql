-- Size of the control pool by sex: aged 50 to 69, a clinic visit in 2024, and never a code that begins with E.
-- weight: 3
SELECT p.sex, COUNT(DISTINCT p.patient_id) AS controls
FROM patients p
WHERE p.birth_year BETWEEN 1955 AND 1974
  AND p.patient_id IN (SELECT patient_id FROM encounters WHERE enc_type = 'AV' AND admit_date BETWEEN '2024-01-01' AND '2024-12-31')
  AND p.patient_id NOT IN (SELECT patient_id FROM encounters WHERE dx_code LIKE 'E%')
GROUP BY p.sex
ORDER BY p.sex;
