-- What share of opioid refills comes before three quarters of the last supply is used?
-- weight: 3
SELECT COUNT(*) AS refills, SUM(CASE WHEN next_fill - start_date < 0.75 * days_supply THEN 1 ELSE 0 END) AS early
FROM (SELECT start_date, days_supply, LEAD(start_date) OVER (PARTITION BY patient_id ORDER BY start_date, days_supply) AS next_fill FROM medications WHERE drug_id = 946 AND days_supply IS NOT NULL) t WHERE next_fill IS NOT NULL;
