-- How many people had two admissions, or one admission and two emergency visits, in the last year?
-- weight: 12
WITH u AS (SELECT patient_id, SUM((enc_type = 'IP')::int) AS ip, SUM((enc_type = 'ED')::int) AS ed FROM encounters WHERE DATE '2025-12-31' - admit_date BETWEEN 0 AND 364 AND dx_group <> 289 GROUP BY 1)
SELECT COUNT(*) FROM u WHERE ip >= 2 OR (ip = 1 AND ed >= 2);
