-- For how many people is an overdose their first contact with the network?
-- weight: 10
SELECT COUNT(DISTINCT patient_id) FROM (SELECT patient_id, dx_group, RANK() OVER (PARTITION BY patient_id ORDER BY admit_date) AS r FROM encounters) t WHERE r = 1 AND dx_group = 500;
