-- How many people started on an ACE inhibitor or a calcium blocker, leaving out those who started
-- both together?
-- weight: 11
WITH f AS (SELECT patient_id, MIN(start_date) AS d FROM medications WHERE drug_id IN (861, 2098) GROUP BY patient_id),
arm AS (SELECT m.patient_id, MIN(m.drug_id) AS drug_id FROM medications m JOIN f ON f.patient_id = m.patient_id AND f.d = m.start_date WHERE m.drug_id IN (861, 2098) GROUP BY m.patient_id HAVING COUNT(DISTINCT m.drug_id) = 1)
SELECT drug_id, COUNT(*) AS n FROM arm GROUP BY drug_id ORDER BY drug_id;
