-- For four common drugs, how many refills come more than 30 days after the last supply ran out?
SELECT drug_id, COUNT(*) AS refills,
       COUNT(*) FILTER (WHERE start_date - prev_end > 30) AS late_refills,
       COUNT(DISTINCT patient_id) FILTER (WHERE start_date - prev_end > 30) AS patients_with_gap
FROM (SELECT patient_id, drug_id, start_date,
             LAG(start_date + days_supply) OVER (PARTITION BY patient_id, drug_id ORDER BY start_date, days_supply) AS prev_end
      FROM medications
      WHERE drug_id IN (861, 3335, 1714, 93) AND days_supply IS NOT NULL) t
WHERE prev_end IS NOT NULL
GROUP BY drug_id
ORDER BY drug_id;
