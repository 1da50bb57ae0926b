-- Follow-up available after the first group 196 diagnosis: patients with one, two and five years.
-- weight: 3
WITH t AS (
    SELECT c.patient_id, MAX(e.admit_date) - c.index_date AS days
    FROM (SELECT patient_id, MIN(admit_date) AS index_date FROM encounters WHERE dx_group = 196 GROUP BY patient_id) c
    JOIN encounters e ON e.patient_id = c.patient_id AND e.admit_date BETWEEN c.index_date AND DATE '2025-12-31'
    GROUP BY c.patient_id, c.index_date
)
SELECT COUNT(*) AS n, COUNT(*) FILTER (WHERE days >= 365) AS one_year, COUNT(*) FILTER (WHERE days >= 730) AS two_years,
       COUNT(*) FILTER (WHERE days >= 1826) AS five_years, PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY days) AS median_days
FROM t;
