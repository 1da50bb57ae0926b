-- Monthly ED visits in 2025 and 2026, and how many were for diagnosis groups 20 to 26.
-- weight: 3
SELECT CAST(date_trunc('month', admit_date) AS DATE) AS visit_month,
       COUNT(*) AS ed_visits,
       SUM(CASE WHEN dx_group BETWEEN 20 AND 26 THEN 1 ELSE 0 END) AS syndrome_visits
FROM encounters
WHERE enc_type = 'ED' AND admit_date >= DATE '2025-01-01' AND admit_date < DATE '2027-01-01'
GROUP BY 1
ORDER BY 1;
