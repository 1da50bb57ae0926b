-- How many people had an emergency visit with a code from J10 to J59 last season?
-- weight: 13
SELECT COUNT(DISTINCT patient_id) AS n FROM encounters
WHERE dx_code >= 'J10' AND dx_code < 'J60' AND enc_type = 'ED' AND admit_date BETWEEN '2024-10-01'::date AND '2025-03-31'::date;
