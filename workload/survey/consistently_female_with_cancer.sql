-- How many people with breast cancer are recorded as female by every hospital?
-- weight: 10
SELECT COUNT(*) FROM (SELECT patient_id FROM patients GROUP BY patient_id HAVING BOOL_AND(sex = 'F')) f WHERE patient_id IN (SELECT patient_id FROM encounters WHERE dx_group = 397);
