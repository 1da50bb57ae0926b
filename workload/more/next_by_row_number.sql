WITH s AS (SELECT patient_id, admit_date, length_of_stay, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY admit_date, length_of_stay) AS rn FROM encounters WHERE enc_type = 'IP')
SELECT COUNT(*), SUM(CASE WHEN b.admit_date - a.admit_date - a.length_of_stay BETWEEN 1 AND 30 THEN 1 ELSE 0 END) FROM s a LEFT JOIN s b ON b.patient_id = a.patient_id AND b.rn = a.rn + 1
