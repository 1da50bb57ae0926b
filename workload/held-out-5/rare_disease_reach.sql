-- weight: 5
-- For the rare group 17: how many patients, hospitals and providers are there, and over what dates?
SELECT COUNT(DISTINCT patient_id) AS patients, COUNT(DISTINCT hospital_id) AS hospitals,
       COUNT(DISTINCT provider_id) AS providers, MIN(admit_date) AS earliest, MAX(admit_date) AS latest
FROM encounters
WHERE dx_group = 17;
