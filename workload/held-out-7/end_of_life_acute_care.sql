-- Share of decedents with an ED visit or admission in their last 90 days, by year of death.
-- weight: 1
WITH died AS (
  SELECT patient_id, MIN(death_date) AS dod FROM patients WHERE death_date >= DATE '2018-01-01' GROUP BY patient_id
), used AS (
  SELECT d.dod,
         (SELECT COUNT(*) FROM encounters e
          WHERE e.patient_id = d.patient_id AND e.enc_type IN ('ED', 'IP')
            AND e.admit_date BETWEEN d.dod - 90 AND d.dod) AS acute_visits
  FROM died d
)
SELECT EXTRACT(YEAR FROM dod) AS death_year, COUNT(*) AS decedents,
       SUM(CASE WHEN acute_visits > 0 THEN 1 ELSE 0 END) AS with_acute_care,
       ROUND(AVG(acute_visits), 2) AS mean_acute_visits
FROM used
GROUP BY 1
ORDER BY 1;
