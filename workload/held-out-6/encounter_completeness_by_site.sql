-- How complete are charge, provider and length of stay at each site?
-- weight: 2
SELECT hospital_id, COUNT(*) AS n_rows,
       SUM(CASE WHEN charge IS NULL THEN 1 ELSE 0 END) AS missing_charge,
       SUM(CASE WHEN provider_id IS NULL THEN 1 ELSE 0 END) AS missing_provider,
       SUM(CASE WHEN enc_type = 'IP' AND length_of_stay IS NULL THEN 1 ELSE 0 END) AS missing_los,
       MIN(admit_date) AS earliest, MAX(admit_date) AS latest
FROM encounters
GROUP BY hospital_id
ORDER BY hospital_id;
