-- How complete are each hospital's encounter fields?
-- weight: 4
SELECT hospital_id, COUNT(*) AS n, COUNT(*) - COUNT(provider_id) AS no_provider, COUNT(*) - COUNT(charge) AS no_charge,
       SUM(CASE WHEN enc_type = 'IP' AND length_of_stay IS NULL THEN 1 ELSE 0 END) AS no_stay
FROM encounters GROUP BY hospital_id ORDER BY hospital_id;
