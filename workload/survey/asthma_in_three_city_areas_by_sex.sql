-- How many men and women with two asthma visits live in each of three city areas?
-- weight: 10
SELECT p.zip3, p.sex, COUNT(DISTINCT p.patient_id) AS n FROM patients p JOIN (SELECT patient_id, COUNT(*) AS k FROM encounters WHERE dx_group = 201 GROUP BY patient_id) a ON a.patient_id = p.patient_id AND a.k >= 2
WHERE p.zip3 IN (221, 222, 223) AND p.sex IN ('F', 'M') GROUP BY p.zip3, p.sex ORDER BY 1, 2;
