-- What share of stays since 2023 lasted over a week, for the commonest reasons for admission?
-- weight: 5
SELECT dx_group, COUNT(*) AS stays,
       ROUND(100.0 * COUNT(*) FILTER (WHERE length_of_stay > 7) / COUNT(*), 1) AS pct_over_week,
       PERCENTILE_DISC(0.9) WITHIN GROUP (ORDER BY length_of_stay) AS p90_los
FROM encounters
WHERE enc_type = 'IP' AND length_of_stay IS NOT NULL AND admit_date >= DATE '2023-01-01'
GROUP BY dx_group
HAVING COUNT(*) >= 25
ORDER BY stays DESC, dx_group
LIMIT 20;
