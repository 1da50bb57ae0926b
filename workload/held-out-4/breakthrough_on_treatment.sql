-- weight: 2
-- How many patients needed acute care for diagnosis 98 while supplied with each of its drugs?
SELECT m.drug_id, COUNT(DISTINCT m.patient_id) AS n
FROM medications m JOIN encounters e ON e.patient_id = m.patient_id
 AND e.admit_date > m.start_date AND e.admit_date <= m.start_date + m.days_supply
WHERE m.drug_id IN (861, 2098) AND e.dx_group = 98 AND e.enc_type IN ('ED', 'IP') GROUP BY 1 ORDER BY 1;
