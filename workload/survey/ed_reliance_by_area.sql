-- In which postal areas is the largest share of outpatient care given in emergency departments?
-- weight: 3
SELECT z.zip3, COUNT(*) AS visits, ROUND(AVG((e.enc_type = 'ED')::int), 4) AS reliance FROM encounters e JOIN (SELECT patient_id, MIN(zip3) AS zip3 FROM patients WHERE zip3 BETWEEN 1 AND 998 GROUP BY patient_id) z USING (patient_id)
WHERE e.enc_type IN ('ED', 'AV') GROUP BY z.zip3 HAVING COUNT(DISTINCT e.patient_id) >= 50 ORDER BY reliance DESC, z.zip3 LIMIT 10;
