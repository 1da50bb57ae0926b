-- Acute visits and charges in the year before and the year after starting an asthma controller.
-- weight: 1
WITH i AS (SELECT patient_id, MIN(start_date) AS t0 FROM medications WHERE drug_id = 1330 GROUP BY patient_id HAVING MIN(start_date) <= DATE '2024-12-31')
SELECT CASE WHEN e.admit_date < i.t0 THEN 'before' ELSE 'after' END AS period, e.enc_type, COUNT(*) AS visits, SUM(e.charge) AS charges,
       ROUND(COUNT(*) * 100.0 / (SELECT COUNT(*) FROM i), 2) AS per_100_starters
FROM i JOIN encounters e ON e.patient_id = i.patient_id AND ABS(e.admit_date - i.t0) BETWEEN 1 AND 365
WHERE e.enc_type IN ('ED', 'IP') GROUP BY 1, 2 ORDER BY 1, 2;
