-- How many people had at most two ACE inhibitor fills and then an ARB?
-- weight: 10
WITH ace AS (SELECT patient_id, COUNT(*) AS fills, MAX(start_date) AS last_fill FROM medications WHERE drug_id = 861 GROUP BY patient_id)
SELECT COUNT(DISTINCT a.patient_id) FROM ace a JOIN medications m ON m.patient_id = a.patient_id AND m.drug_id = 2652 WHERE a.fills <= 2 AND m.start_date > a.last_fill;
