-- When does each hospital's feed begin and end, and are its stays complete?
-- weight: 2
SELECT hospital_id, MIN(admit_date) AS first_date, MAX(admit_date) AS last_date, COUNT(*) AS records,
       COUNT(*) FILTER (WHERE enc_type = 'IP' AND length_of_stay IS NULL) AS stays_without_length, COUNT(*) - COUNT(charge) AS unbilled
FROM encounters GROUP BY hospital_id ORDER BY hospital_id;
