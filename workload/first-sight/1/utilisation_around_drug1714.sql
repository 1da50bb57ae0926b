-- How do visits and charges in the 180 days before and after starting drug 1714 compare, by setting?
-- weight: 2
WITH starts AS (
    SELECT patient_id, MIN(start_date) AS t0 FROM medications WHERE drug_id = 1714 GROUP BY patient_id
)
SELECT e.enc_type,
       SUM(CASE WHEN e.admit_date < s.t0 THEN 1 ELSE 0 END) AS visits_before,
       SUM(CASE WHEN e.admit_date > s.t0 THEN 1 ELSE 0 END) AS visits_after,
       SUM(CASE WHEN e.admit_date < s.t0 THEN e.charge END) AS charges_before,
       SUM(CASE WHEN e.admit_date > s.t0 THEN e.charge END) AS charges_after
FROM starts s
JOIN encounters e ON e.patient_id = s.patient_id AND e.admit_date BETWEEN s.t0 - 180 AND s.t0 + 180
WHERE s.t0 <= DATE '2025-06-30'
GROUP BY e.enc_type
ORDER BY e.enc_type;
