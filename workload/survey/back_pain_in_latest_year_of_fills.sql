-- How many people with back pain filled anything in the last year for which there are fills?
-- weight: 10
SELECT COUNT(DISTINCT patient_id) FROM medications
WHERE start_date > (SELECT MAX(start_date) FROM medications WHERE start_date < '2027-01-01') - 365
  AND patient_id IN (SELECT patient_id FROM encounters WHERE dx_group = 93);
