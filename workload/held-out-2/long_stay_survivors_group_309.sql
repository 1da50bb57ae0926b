-- How many patients with a group 309 stay of five days or more since 2024 have no death on record anywhere?
-- weight: 4
SELECT COUNT(DISTINCT patient_id) AS n
FROM encounters
WHERE enc_type = 'IP' AND dx_group = 309 AND length_of_stay >= 5 AND admit_date >= DATE '2024-01-01'
  AND patient_id NOT IN (SELECT patient_id FROM patients WHERE death_date IS NOT NULL);
