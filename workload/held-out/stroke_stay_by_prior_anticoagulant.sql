-- Are stroke stays shorter and cheaper in people who were on an anticoagulant?
-- weight: 3
SELECT CASE WHEN a.first_fill < e.admit_date AND a.last_fill >= e.admit_date - 120 THEN 'current' WHEN a.first_fill < e.admit_date THEN 'past' ELSE 'never' END AS use_before, COUNT(*) AS stays, AVG(e.length_of_stay) AS mean_los, AVG(e.charge) AS mean_charge
FROM encounters e LEFT JOIN (SELECT patient_id, MIN(start_date) AS first_fill, MAX(start_date) AS last_fill FROM medications WHERE drug_id IN (1799, 3036) GROUP BY patient_id) a USING (patient_id) WHERE e.dx_group = 510 AND e.enc_type = 'IP' GROUP BY 1 ORDER BY 1;
