-- Taking each adult's first admission of 2022, how many stayed at least two nights?
-- weight: 12
WITH a AS (SELECT e.*, ROW_NUMBER() OVER (PARTITION BY e.patient_id ORDER BY e.admit_date, e.encounter_id, e.hospital_id) AS seq FROM encounters e
  WHERE e.enc_type = 'IP' AND e.admit_date BETWEEN '2022-01-01' AND '2022-12-31' AND e.patient_id IN (SELECT patient_id FROM patients WHERE birth_year <= 2004))
SELECT COUNT(*) FROM a WHERE seq = 1 AND length_of_stay >= 2;
