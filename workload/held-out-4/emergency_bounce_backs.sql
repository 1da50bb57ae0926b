-- weight: 2
-- How many of each hospital's emergency visits since 2024 were followed by another within three days?
SELECT hospital_id, COUNT(*) AS visits, SUM(CASE WHEN next_date - admit_date <= 3 THEN 1 ELSE 0 END) AS bounced
FROM (SELECT hospital_id, admit_date, LEAD(admit_date) OVER (PARTITION BY patient_id ORDER BY admit_date, encounter_id, hospital_id) AS next_date
      FROM encounters WHERE enc_type = 'ED' AND admit_date >= DATE '2024-01-01') t
GROUP BY hospital_id ORDER BY hospital_id;
