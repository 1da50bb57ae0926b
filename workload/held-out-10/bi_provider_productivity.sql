-- Which providers of hospital 2 had the most outpatient visits this year?
-- weight: 1
SELECT provider_id, COUNT(*) AS visits, COUNT(DISTINCT patient_id) AS panel, SUM(charge) AS charges
FROM encounters WHERE hospital_id = 2 AND enc_type IN ('AV', 'TH') AND admit_date >= '2026-01-01' AND provider_id IS NOT NULL
GROUP BY provider_id ORDER BY visits DESC, provider_id LIMIT 50;
