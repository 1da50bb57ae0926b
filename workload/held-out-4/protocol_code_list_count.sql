-- weight: 8
-- How many patients had one of the protocol's codes at an in-person visit since 2021?
SELECT COUNT(DISTINCT patient_id) AS n FROM encounters
WHERE dx_code IN ('E62', 'E620', 'E621', 'E623', 'O660', 'O661', 'J540')
  AND enc_type <> 'TH' AND admit_date >= DATE '2021-01-01';
