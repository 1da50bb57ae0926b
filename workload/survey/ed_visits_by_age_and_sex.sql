-- How many emergency visits per person were there in 2024, by age band and sex?
-- weight: 5
SELECT FLOOR((2024 - p.birth_year) / 10.0) * 10 AS age_band, p.sex, COUNT(*) AS visits, COUNT(*)::float8 / COUNT(DISTINCT e.patient_id) AS per_person
FROM encounters e JOIN (SELECT DISTINCT patient_id, hospital_id, birth_year, sex FROM patients) p USING (patient_id, hospital_id)
WHERE e.enc_type = 'ED' AND e.admit_date BETWEEN '2024-01-01' AND '2024-12-31' AND p.birth_year <= 2024 GROUP BY 1, 2 ORDER BY 1, 2;
