-- What share of statin starters has a possession ratio of 80% in the first year?
-- weight: 4
WITH f AS (SELECT patient_id, start_date, days_supply, MIN(start_date) OVER (PARTITION BY patient_id) AS index_date
           FROM medications WHERE drug_id IN (1714, 2951) AND days_supply IS NOT NULL),
mpr AS (SELECT patient_id, LEAST(SUM(days_supply) / 365.0, 1) AS mpr FROM f WHERE start_date < index_date + 365 GROUP BY patient_id)
SELECT COUNT(*) AS starters, ROUND(AVG(mpr), 3) AS mean_mpr, SUM(CASE WHEN mpr >= 0.8 THEN 1 ELSE 0 END) AS adherent FROM mpr;
