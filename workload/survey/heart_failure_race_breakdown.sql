-- Race breakdown of people with heart failure, without kidney disease.
-- weight: 15
SELECT COALESCE(UPPER(p.race), 'NOT RECORDED') AS race_cd, COUNT(DISTINCT p.patient_id) AS item_count
FROM patients p JOIN (SELECT patient_id FROM encounters WHERE dx_code LIKE 'O46%' EXCEPT SELECT patient_id FROM encounters WHERE dx_code LIKE 'T38%') dx ON dx.patient_id = p.patient_id
GROUP BY p.race ORDER BY 1;
