-- How much hospital care did patients use in their last 90 days, by year of death?
-- weight: 1
SELECT CAST(EXTRACT(YEAR FROM d.death_date) AS INTEGER) AS death_year,
       COUNT(DISTINCT d.patient_id) AS decedents,
       COUNT(DISTINCT CASE WHEN e.enc_type = 'IP' THEN d.patient_id END) AS admitted,
       COUNT(DISTINCT CASE WHEN e.enc_type = 'ED' THEN d.patient_id END) AS used_ed,
       COALESCE(SUM(e.charge), 0) AS charges
FROM (SELECT patient_id, MIN(death_date) AS death_date
      FROM patients WHERE death_date IS NOT NULL GROUP BY patient_id) d
LEFT OUTER JOIN encounters e
  ON e.patient_id = d.patient_id AND e.admit_date BETWEEN d.death_date - 90 AND d.death_date
WHERE d.death_date >= DATE '2018-01-01'
GROUP BY 1
ORDER BY 1;
