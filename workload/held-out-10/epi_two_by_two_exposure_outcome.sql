-- What is the two-by-two table of exposure to drug 42 before 2024 and an admission for group 15 in 2024?
-- weight: 3
SELECT CASE WHEN x.patient_id IS NULL THEN 'unexposed' ELSE 'exposed' END AS exposure,
       CASE WHEN o.patient_id IS NULL THEN 0 ELSE 1 END AS outcome, COUNT(DISTINCT p.patient_id) AS n
FROM patients p
LEFT JOIN (SELECT DISTINCT patient_id FROM medications WHERE drug_id = 42 AND start_date < '2024-01-01') x ON x.patient_id = p.patient_id
LEFT JOIN (SELECT DISTINCT patient_id FROM encounters WHERE dx_group = 15 AND enc_type = 'IP' AND admit_date BETWEEN '2024-01-01' AND '2024-12-31') o
  ON o.patient_id = p.patient_id
GROUP BY 1, 2 ORDER BY 1, 2;
