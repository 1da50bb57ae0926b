-- Are ED visits and admissions for diagnosis 201 seasonal?
SELECT EXTRACT(MONTH FROM admit_date) AS calendar_month,
       COUNT(*) FILTER (WHERE enc_type = 'ED') AS ed_visits,
       COUNT(*) FILTER (WHERE enc_type = 'IP') AS admissions
FROM encounters
WHERE dx_group = 201 AND enc_type IN ('ED', 'IP') AND admit_date BETWEEN DATE '2016-01-01' AND DATE '2025-12-31'
GROUP BY 1
ORDER BY 1;
