-- How many people admitted to hospital 8 before 2023 have been seen since only by other hospitals?
-- weight: 10
SELECT COUNT(*) FROM (SELECT patient_id FROM encounters GROUP BY patient_id
  HAVING COUNT(*) FILTER (WHERE hospital_id = 8 AND enc_type = 'IP' AND admit_date < '2023-01-01') > 0
     AND COUNT(*) FILTER (WHERE hospital_id = 8 AND admit_date >= '2023-01-01') = 0 AND MAX(admit_date) >= '2023-01-01') t;
