WITH s AS (SELECT patient_id, admit_date AS a, admit_date + length_of_stay AS b FROM encounters WHERE enc_type = 'IP' AND length_of_stay IS NOT NULL),
m AS (SELECT *, CASE WHEN a <= MAX(b) OVER (PARTITION BY patient_id ORDER BY a, b ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) + 1 THEN 0 ELSE 1 END AS new FROM s),
n AS (SELECT *, SUM(new) OVER (PARTITION BY patient_id ORDER BY a, b ROWS UNBOUNDED PRECEDING) AS ep FROM m),
eps AS (SELECT patient_id, ep, MIN(a) AS a, MAX(b) AS b FROM n GROUP BY 1, 2),
x AS (SELECT *, LEAD(a) OVER (PARTITION BY patient_id ORDER BY a) AS nxt FROM eps)
SELECT EXTRACT(YEAR FROM b), COUNT(*), SUM(CASE WHEN nxt - b <= 30 THEN 1 ELSE 0 END) FROM x GROUP BY 1 ORDER BY 1
