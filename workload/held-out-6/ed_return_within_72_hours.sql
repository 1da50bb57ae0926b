-- What share of 2025 emergency visits were followed by another within three days, by hospital?
-- weight: 2
WITH ed AS (
    SELECT hospital_id, admit_date,
           LEAD(admit_date) OVER (PARTITION BY patient_id ORDER BY admit_date, encounter_id) AS next_visit
    FROM encounters
    WHERE enc_type = 'ED' AND admit_date >= DATE '2025-01-01'
)
SELECT hospital_id, COUNT(*) AS ed_visits,
       SUM(CASE WHEN next_visit - admit_date <= 3 THEN 1 ELSE 0 END) AS return_visits,
       ROUND(100.0 * AVG(CASE WHEN next_visit - admit_date <= 3 THEN 1 ELSE 0 END), 2) AS return_pct
FROM ed
WHERE admit_date <= DATE '2025-12-31'
GROUP BY hospital_id
ORDER BY hospital_id;
