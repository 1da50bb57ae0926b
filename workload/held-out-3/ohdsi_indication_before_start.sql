-- weight: 4
-- How many new users of drug 946 had diagnosis 93 in the 180 days before?
SELECT COUNT(*) AS person_count
FROM (SELECT patient_id, MIN(start_date) AS index_date
FROM medications
WHERE drug_id = 946
GROUP BY patient_id) p
WHERE EXISTS (SELECT 1
FROM encounters a
WHERE a.patient_id = p.patient_id AND a.dx_group = 93 AND a.admit_date >= p.index_date - 180 AND a.admit_date <= p.index_date);
