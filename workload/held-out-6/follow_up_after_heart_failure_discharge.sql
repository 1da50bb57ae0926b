-- What share of heart failure discharges had an outpatient visit within 7 and within 30 days, by year?
-- weight: 2
WITH discharges AS (
    SELECT d.encounter_id,
           CAST(EXTRACT(YEAR FROM d.admit_date) AS INTEGER) AS yr,
           MIN(f.admit_date - (d.admit_date + d.length_of_stay)) AS days_to_visit
    FROM encounters d
    LEFT JOIN encounters f
           ON f.patient_id = d.patient_id AND f.enc_type IN ('AV', 'TH')
          AND f.admit_date > d.admit_date + d.length_of_stay
          AND f.admit_date <= d.admit_date + d.length_of_stay + 30
    WHERE d.enc_type = 'IP' AND d.dx_group = 5
      AND d.admit_date BETWEEN DATE '2021-01-01' AND DATE '2025-12-31'
    GROUP BY d.encounter_id, d.admit_date
)
SELECT yr, COUNT(*) AS discharges,
       COUNT(*) FILTER (WHERE days_to_visit <= 7) AS seen_in_7_days,
       COUNT(days_to_visit) AS seen_in_30_days,
       ROUND(100.0 * COUNT(days_to_visit) / COUNT(*), 1) AS pct_30_days
FROM discharges
GROUP BY yr
ORDER BY yr;
