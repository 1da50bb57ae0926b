-- What is 30-day mortality after an admission for infarction, by sex?
-- weight: 4
WITH person AS (SELECT patient_id, MAX(sex) AS sex, MAX(death_date) AS death_date FROM patients GROUP BY patient_id)
SELECT p.sex, COUNT(*) AS admissions, SUM(CASE WHEN p.death_date <= e.admit_date + 30 THEN 1 ELSE 0 END) AS deaths
FROM encounters e JOIN person p ON p.patient_id = e.patient_id WHERE e.dx_group = 299 AND e.enc_type = 'IP' GROUP BY p.sex ORDER BY p.sex;
