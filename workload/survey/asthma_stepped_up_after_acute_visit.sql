-- How many people began a controller for the first time within 60 days of an acute asthma visit?
-- weight: 10
SELECT COUNT(DISTINCT e.patient_id) FROM encounters e CROSS JOIN LATERAL (SELECT MIN(m.start_date) AS began FROM medications m WHERE m.patient_id = e.patient_id AND m.drug_id = 1330) c
WHERE e.dx_group = 201 AND e.enc_type IN ('ED', 'IP') AND c.began BETWEEN e.admit_date AND e.admit_date + 60;
