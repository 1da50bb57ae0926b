-- weight: 8
-- How many patients had an in-person visit with one of the protocol's codes since 2020?
SELECT COUNT(DISTINCT patient_id) AS n_patients
FROM encounters
WHERE dx_code IN ('J54', 'J540', 'J541', 'J543', 'T580', 'T581') AND enc_type <> 'TH' AND admit_date >= DATE '2020-01-01';
