-- How many drugs have at least 20 users among people with kidney disease?
-- weight: 10
SELECT COUNT(*) AS drugs FROM (SELECT m.drug_id FROM medications m WHERE m.patient_id IN (SELECT patient_id FROM encounters WHERE dx_group = 407) GROUP BY m.drug_id HAVING COUNT(DISTINCT m.patient_id) >= 20) d;
