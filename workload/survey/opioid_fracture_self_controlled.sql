-- Self-controlled series: fractures in and out of opioid supply, among people who had both.
-- weight: 1
WITH fx AS (SELECT DISTINCT patient_id, admit_date FROM encounters WHERE dx_group = 505),
rx AS (SELECT patient_id, start_date, start_date + COALESCE(days_supply, 30) AS end_date FROM medications WHERE drug_id = 946),
cl AS (SELECT fx.patient_id, fx.admit_date,
              MIN(CASE WHEN fx.admit_date > rx.start_date AND fx.admit_date <= rx.end_date THEN '1 exposed' WHEN fx.admit_date BETWEEN rx.start_date - 14 AND rx.start_date THEN '2 just before' ELSE '3 baseline' END) AS risk_window
       FROM fx JOIN rx ON rx.patient_id = fx.patient_id GROUP BY 1, 2)
SELECT risk_window, COUNT(*) AS fractures, COUNT(DISTINCT patient_id) AS people FROM cl GROUP BY 1 ORDER BY 1;
