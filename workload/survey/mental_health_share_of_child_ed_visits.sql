-- What share of children's emergency visits is for mental health, by year?
-- weight: 4
SELECT EXTRACT(YEAR FROM e.admit_date) AS yr, COUNT(*) AS visits, ROUND(100.0 * SUM(CASE WHEN e.dx_group IN (412, 181, 500) THEN 1 ELSE 0 END) / COUNT(*), 1) AS pct FROM encounters e
WHERE e.enc_type = 'ED' AND e.admit_date >= '2016-01-01' AND EXISTS (SELECT 1 FROM patients p WHERE p.patient_id = e.patient_id AND EXTRACT(YEAR FROM e.admit_date) - p.birth_year BETWEEN 5 AND 17) GROUP BY 1 ORDER BY 1;
