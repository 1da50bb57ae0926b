-- weight: 1
-- How often did each hospital leave out provider, charge or stay length since 2025?
SELECT hospital_id, COUNT(*) AS n, COUNT(*) - COUNT(provider_id) AS no_provider, COUNT(*) - COUNT(charge) AS no_charge,
       COUNT(*) FILTER (WHERE enc_type = 'IP' AND length_of_stay IS NULL) AS no_stay_length
FROM encounters WHERE admit_date >= DATE '2025-01-01' GROUP BY 1 ORDER BY 1;
