-- How many people still filling an antiseizure drug have had no acute seizure visit for two years
-- before their last fill?
-- weight: 10
WITH lastfill AS (SELECT patient_id, MAX(start_date) AS d FROM medications WHERE drug_id IN (3590, 732) GROUP BY patient_id)
SELECT COUNT(*) FROM lastfill l WHERE d >= '2024-01-01'
  AND COALESCE((SELECT MAX(admit_date) FROM encounters e WHERE e.patient_id = l.patient_id AND dx_group = 294 AND enc_type IN ('ED', 'IP')), DATE '1900-01-01') < d - 730;
