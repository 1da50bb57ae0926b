-- Does the network have at least 500 people with kidney disease on an ARB?
-- weight: 10
SELECT COUNT(DISTINCT patient_id) >= 500 AS feasible FROM medications WHERE drug_id = 2652 AND patient_id IN (SELECT patient_id FROM encounters WHERE POSITION('T38' IN dx_code) = 1);
