-- The 20 most common routes from an emergency visit to an admission at another hospital within a day.
-- weight: 1
SELECT ed.hospital_id AS from_site, ip.hospital_id AS to_site, COUNT(DISTINCT ed.encounter_id) AS transfers
FROM encounters ed
JOIN encounters ip ON ip.patient_id = ed.patient_id AND ip.hospital_id <> ed.hospital_id
                  AND ip.admit_date BETWEEN ed.admit_date AND ed.admit_date + 1
WHERE ed.enc_type = 'ED' AND ip.enc_type = 'IP' AND ed.admit_date >= DATE '2022-01-01'
GROUP BY 1, 2 ORDER BY transfers DESC, from_site, to_site LIMIT 20;
