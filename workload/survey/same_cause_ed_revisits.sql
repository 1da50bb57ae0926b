-- For the commonest emergency diagnoses, how often does the person come back for the same one
-- within a week?
-- weight: 4
SELECT a.dx_group, COUNT(*) AS visits, COUNT(*) FILTER (WHERE EXISTS (
         SELECT 1 FROM encounters b WHERE b.patient_id = a.patient_id AND b.dx_group = a.dx_group AND b.enc_type IN ('ED', 'IP') AND b.admit_date BETWEEN a.admit_date + 1 AND a.admit_date + 7)) AS came_back
FROM encounters a WHERE a.enc_type = 'ED' GROUP BY a.dx_group ORDER BY visits DESC, a.dx_group LIMIT 15;
