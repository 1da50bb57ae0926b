SELECT COUNT(*) FROM (SELECT admit_date, LEAD(admit_date) OVER (PARTITION BY patient_id ORDER BY admit_date, encounter_id) nxt FROM encounters WHERE enc_type = 'IP') t WHERE nxt - admit_date <= 30
