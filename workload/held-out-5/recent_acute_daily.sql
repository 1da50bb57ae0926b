-- weight: 5
-- Daily emergency visits and admissions at three hospitals since mid-December.
SELECT admit_date, SUM(CASE WHEN enc_type = 'ED' THEN 1 ELSE 0 END) AS ed_visits,
       SUM(CASE WHEN enc_type = 'IP' THEN 1 ELSE 0 END) AS admissions
FROM encounters
WHERE hospital_id IN (7, 11, 14) AND admit_date BETWEEN DATE '2025-12-15' AND DATE '2026-01-07'
GROUP BY admit_date
ORDER BY admit_date;
