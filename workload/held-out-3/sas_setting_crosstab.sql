-- weight: 3
-- How many visits for diagnosis 201 did each hospital have in 2024, by setting?
SELECT hospital_id, SUM(CASE WHEN enc_type = 'IP' THEN 1 ELSE 0 END) AS n_ip, SUM(CASE WHEN enc_type = 'ED' THEN 1 ELSE 0 END) AS n_ed, SUM(CASE WHEN enc_type = 'AV' THEN 1 ELSE 0 END) AS n_av, COUNT(*) AS n_all
FROM encounters
WHERE dx_group = 201 AND admit_date BETWEEN DATE '2024-01-01' AND DATE '2024-12-31'
GROUP BY hospital_id ORDER BY hospital_id;
