-- Thirty-day readmission to any hospital after 2024 stays, by discharging site.
-- weight: 2
WITH stays AS (
    SELECT DISTINCT patient_id, hospital_id, admit_date, admit_date + COALESCE(length_of_stay, 0) AS discharged
    FROM encounters WHERE enc_type = 'IP'
), seq AS (
    SELECT *, LEAD(admit_date) OVER (PARTITION BY patient_id ORDER BY admit_date, discharged, hospital_id) AS next_admit FROM stays
)
SELECT hospital_id, COUNT(*) AS discharges,
       ROUND(100.0 * SUM(CASE WHEN next_admit - discharged BETWEEN 1 AND 30 THEN 1 ELSE 0 END) / COUNT(*), 1) AS pct_readmitted
FROM seq WHERE discharged BETWEEN DATE '2024-01-01' AND DATE '2024-12-31'
GROUP BY hospital_id ORDER BY hospital_id;
