-- Among people with dementia who died, how long did they live after the first code, by sex?
-- weight: 3
SELECT p.sex, COUNT(*) AS n, ROUND(AVG(p.death_date - d.dx) / 30.44, 1) AS mean_months FROM (SELECT DISTINCT ON (patient_id) patient_id, sex, death_date FROM patients WHERE death_date IS NOT NULL ORDER BY patient_id, death_date, sex) p
JOIN (SELECT patient_id, MIN(admit_date) AS dx FROM encounters WHERE dx_group = 78 GROUP BY patient_id) d ON d.patient_id = p.patient_id AND d.dx <= p.death_date GROUP BY p.sex ORDER BY p.sex;
