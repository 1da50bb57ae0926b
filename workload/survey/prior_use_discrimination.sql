-- How well does the count of acute visits in 2023 rank people for admission in 2024?
-- weight: 1
WITH p AS (SELECT patient_id, COUNT(*) FILTER (WHERE enc_type IN ('ED', 'IP') AND admit_date < '2024-01-01') AS score, MAX(CASE WHEN enc_type = 'IP' AND admit_date >= '2024-01-01' THEN 1 ELSE 0 END) AS y
           FROM encounters WHERE admit_date BETWEEN '2023-01-01' AND '2024-12-31' GROUP BY 1 HAVING MIN(admit_date) < '2024-01-01'),
s AS (SELECT score, SUM(y) AS pos, SUM(1 - y) AS neg FROM p WHERE patient_id NOT IN (SELECT patient_id FROM patients WHERE death_date < '2024-01-01') GROUP BY score)
SELECT ROUND(SUM(a.pos * b.neg * CASE WHEN a.score > b.score THEN 1.0 WHEN a.score = b.score THEN 0.5 ELSE 0 END) / SUM(a.pos * b.neg), 4) AS auc FROM s a CROSS JOIN s b;
