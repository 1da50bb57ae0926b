-- weight: 2
-- How many 2025 emergency visits at each hospital were followed by another within three days?
WITH d AS (SELECT DISTINCT patient_id, hospital_id, admit_date
FROM encounters
WHERE enc_type = 'ED' AND admit_date >= DATE '2025-01-01'),
w AS (SELECT d.*, LEAD(admit_date) OVER (PARTITION BY patient_id ORDER BY admit_date, hospital_id) AS next_date
FROM d)
SELECT hospital_id, COUNT(*) AS visits, SUM(CASE WHEN next_date - admit_date <= 3 THEN 1 ELSE 0 END) AS returned
FROM w
WHERE admit_date < DATE '2026-01-01'
GROUP BY 1 ORDER BY 1;
