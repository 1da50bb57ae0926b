-- How many people had two emergency visits within seven days in 2025?
-- weight: 11
SELECT COUNT(DISTINCT patient_id) FROM (SELECT patient_id, admit_date, LAG(admit_date) OVER (PARTITION BY patient_id ORDER BY admit_date) AS prev
  FROM (SELECT DISTINCT patient_id, admit_date FROM encounters WHERE enc_type = 'ED' AND admit_date >= '2025-01-01') d) t WHERE admit_date <= prev + INTERVAL '7 days';
