-- How complete are charge, provider and inpatient length of stay at each hospital?
-- weight: 3
SELECT hospital_id, COUNT(*) AS n_rows,
       COUNT(*) - COUNT(charge) AS charge_missing,
       COUNT(*) - COUNT(provider_id) AS provider_missing,
       COUNT(*) FILTER (WHERE enc_type = 'IP' AND length_of_stay IS NULL) AS ip_los_missing,
       ROUND(100.0 * COUNT(charge) / COUNT(*), 1) AS charge_complete_pct
FROM encounters
GROUP BY hospital_id
ORDER BY hospital_id;
