-- Among patients alive and not readmitted 14 days after their first discharge since 2020, is early follow-up linked to fewer acute visits by day 90?
-- weight: 1
WITH ranked AS (
    SELECT patient_id, length_of_stay, admit_date + length_of_stay AS discharged,
           ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY admit_date, length_of_stay DESC) AS rn
    FROM encounters
    WHERE enc_type = 'IP' AND length_of_stay IS NOT NULL AND admit_date BETWEEN DATE '2020-01-01' AND DATE '2025-08-31'
), course AS (
    SELECT r.patient_id, r.length_of_stay, r.discharged,
           MAX(CASE WHEN e.enc_type IN ('AV', 'TH') AND e.admit_date <= r.discharged + 14 THEN 1 ELSE 0 END) AS followed_up,
           MAX(CASE WHEN e.enc_type = 'IP' AND e.admit_date <= r.discharged + 14 THEN 1 ELSE 0 END) AS early_readmit,
           MAX(CASE WHEN e.enc_type IN ('ED', 'IP') AND e.admit_date > r.discharged + 14 THEN 1 ELSE 0 END) AS late_acute,
           COALESCE(SUM(e.charge), 0) AS charges_90d
    FROM ranked r
    LEFT JOIN encounters e ON e.patient_id = r.patient_id AND e.admit_date > r.discharged AND e.admit_date <= r.discharged + 90
    WHERE r.rn = 1
    GROUP BY r.patient_id, r.length_of_stay, r.discharged
)
SELECT CASE WHEN length_of_stay <= 2 THEN 'short' WHEN length_of_stay <= 7 THEN 'medium' ELSE 'long' END AS stay,
       followed_up, COUNT(*) AS patients, ROUND(100.0 * AVG(late_acute), 1) AS pct_acute,
       ROUND(AVG(charges_90d), 0) AS mean_charges_90d
FROM course c
WHERE early_readmit = 0
  AND NOT EXISTS (SELECT 1 FROM patients p WHERE p.patient_id = c.patient_id AND p.death_date <= c.discharged + 14)
GROUP BY 1, 2
ORDER BY 1, 2;
