-- How many people died or came back as an emergency within 30 days of a stay of ten days or more?
-- weight: 10
SELECT COUNT(DISTINCT s.patient_id) FROM (SELECT patient_id, admit_date + length_of_stay AS dc FROM encounters WHERE enc_type = 'IP' AND length_of_stay BETWEEN 10 AND 365) s
LEFT JOIN patients p ON p.patient_id = s.patient_id LEFT JOIN encounters r ON r.patient_id = s.patient_id AND r.enc_type = 'ED'
WHERE p.death_date BETWEEN s.dc AND s.dc + 30 OR r.admit_date BETWEEN s.dc + 1 AND s.dc + 30;
