-- How do emergency visits fall over the week?
-- weight: 4
SELECT EXTRACT(ISODOW FROM admit_date) AS weekday, COUNT(*) AS visits, ROUND(COUNT(*) * 1.0 / COUNT(DISTINCT admit_date), 1) AS per_day FROM encounters
WHERE enc_type = 'ED' AND admit_date BETWEEN '2023-01-01' AND '2025-12-31' GROUP BY 1 ORDER BY 1;
