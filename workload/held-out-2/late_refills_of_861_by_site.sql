-- Refills of drug 861 that came more than a week after the last supply ran out, by site.
-- weight: 2
SELECT hospital_id, COUNT(*) AS refills, SUM(CASE WHEN start_date > due + 7 THEN 1 ELSE 0 END) AS late
FROM (SELECT hospital_id, start_date,
             LAG(start_date + days_supply) OVER (PARTITION BY patient_id ORDER BY start_date, days_supply, hospital_id) AS due
      FROM medications WHERE drug_id = 861 AND days_supply IS NOT NULL) f
WHERE due IS NOT NULL
GROUP BY hospital_id ORDER BY hospital_id;
