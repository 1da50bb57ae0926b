-- Which 20 diagnosis groups accounted for the most inpatient charges in 2025?
-- weight: 5
SELECT dx_group, COUNT(*) AS stays, SUM(charge) AS total_charge, ROUND(AVG(charge), 2) AS mean_charge
FROM encounters
WHERE enc_type = 'IP' AND charge > 0 AND admit_date BETWEEN DATE '2025-01-01' AND DATE '2025-12-31'
GROUP BY dx_group
ORDER BY total_charge DESC, dx_group
LIMIT 20;
