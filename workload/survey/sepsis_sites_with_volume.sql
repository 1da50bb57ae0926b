-- Which hospitals admitted at least ten people for sepsis since 2019?
-- weight: 12
SELECT hospital_id, COUNT(DISTINCT patient_id) AS pts
FROM encounters WHERE dx_group = 186 AND enc_type = 'IP' AND admit_date > '2018-12-31'
GROUP BY hospital_id HAVING COUNT(DISTINCT patient_id) >= 10 ORDER BY pts DESC, hospital_id;
