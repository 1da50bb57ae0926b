-- How many people over 60 with kidney disease and an anticoagulant have never had a bleed?
-- weight: 10
WITH t1 AS (SELECT patient_id AS patient_num FROM medications WHERE drug_id IN (1799, 3036) GROUP BY patient_id),
t2 AS (SELECT f.patient_id AS patient_num FROM encounters f JOIN t1 ON t1.patient_num = f.patient_id WHERE f.dx_code LIKE 'T38%' GROUP BY f.patient_id),
t3 AS (SELECT p.patient_id AS patient_num FROM patients p JOIN t2 ON t2.patient_num = p.patient_id WHERE p.birth_year < 1965 GROUP BY p.patient_id)
SELECT COUNT(*) AS patient_num_count FROM t3 WHERE patient_num NOT IN (SELECT f.patient_id FROM encounters f JOIN t3 ON t3.patient_num = f.patient_id WHERE f.dx_code LIKE 'T18%');
