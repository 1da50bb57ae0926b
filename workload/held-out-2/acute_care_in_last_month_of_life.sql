-- Decedents of 2019 to 2025 with an admission or emergency visit in their last 30 days, by year.
-- weight: 2
WITH dead AS (SELECT patient_id, MAX(death_date) AS dod FROM patients WHERE death_date IS NOT NULL GROUP BY patient_id)
SELECT EXTRACT(YEAR FROM dod) AS yr, COUNT(*) AS decedents,
       SUM(CASE WHEN EXISTS (SELECT 1 FROM encounters e WHERE e.patient_id = d.patient_id AND e.enc_type IN ('IP', 'ED')
                               AND e.admit_date BETWEEN d.dod - 30 AND d.dod) THEN 1 ELSE 0 END) AS with_acute_care
FROM dead d
WHERE dod BETWEEN DATE '2019-01-01' AND DATE '2025-12-31'
GROUP BY 1 ORDER BY 1;
