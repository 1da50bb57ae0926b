-- How many people with two breast cancer codes had no endocrine therapy within a year of the first?
-- weight: 11
SELECT COUNT(*) FROM (SELECT patient_id, MIN(admit_date) AS dx FROM encounters WHERE dx_group = 397 GROUP BY patient_id HAVING COUNT(*) >= 2) c
LEFT JOIN (SELECT patient_id, MIN(start_date) AS rx FROM medications WHERE drug_id IN (2822, 4059) GROUP BY patient_id) t USING (patient_id) WHERE (rx <= dx + 365) IS NOT TRUE;
