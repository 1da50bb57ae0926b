-- Weekend against weekday admissions since 2023: number, mean stay and share of stays over a week.
-- weight: 2
SELECT CASE WHEN EXTRACT(DOW FROM admit_date) IN (0, 6) THEN 'weekend' ELSE 'weekday' END AS admitted_on,
       COUNT(*) AS stays, ROUND(AVG(length_of_stay), 2) AS mean_los,
       ROUND(100.0 * COUNT(*) FILTER (WHERE length_of_stay > 7) / NULLIF(COUNT(length_of_stay), 0), 1) AS pct_long
FROM encounters WHERE enc_type = 'IP' AND admit_date >= DATE '2023-01-01'
GROUP BY 1 ORDER BY 1;
