-- How do 2025 admissions and bed days break down by age band and sex?
-- weight: 5
SELECT CASE WHEN 2025 - p.birth_year < 18 THEN '0-17' WHEN 2025 - p.birth_year < 50 THEN '18-49'
            WHEN 2025 - p.birth_year < 75 THEN '50-74' ELSE '75+' END AS age_band,
       p.sex, COUNT(*) AS admissions, SUM(e.length_of_stay) AS bed_days
FROM encounters e
JOIN (SELECT DISTINCT patient_id, hospital_id, birth_year, sex FROM patients) p
  ON p.patient_id = e.patient_id AND p.hospital_id = e.hospital_id
WHERE e.enc_type = 'IP' AND EXTRACT(YEAR FROM e.admit_date) = 2025
GROUP BY 1, 2
ORDER BY 1, 2;
