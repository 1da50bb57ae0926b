-- How many patients starting drug 2098 had no outpatient visit in the next 90 days, by start year?
SELECT EXTRACT(YEAR FROM s.started) AS yr, COUNT(*) AS unmonitored
FROM (SELECT patient_id, MIN(start_date) AS started FROM medications WHERE drug_id = 2098 GROUP BY patient_id) s
WHERE s.started BETWEEN '2018-01-01' AND '2025-09-30'
  AND NOT EXISTS (SELECT 1 FROM encounters e
                  WHERE e.patient_id = s.patient_id AND e.enc_type IN ('AV', 'TH')
                    AND e.admit_date > s.started AND e.admit_date <= s.started + INTERVAL '90 days')
GROUP BY 1
ORDER BY 1;
