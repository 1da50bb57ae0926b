-- How many encounters at each hospital lack a charge, a provider or an inpatient length of stay?
-- weight: 2
SELECT hospital_id, COUNT(*) AS n_rows, COUNT(*) - COUNT(charge) AS no_charge, COUNT(*) - COUNT(provider_id) AS no_provider,
       SUM(CASE WHEN enc_type = 'IP' AND length_of_stay IS NULL THEN 1 ELSE 0 END) AS ip_no_los
FROM encounters GROUP BY hospital_id ORDER BY hospital_id;
