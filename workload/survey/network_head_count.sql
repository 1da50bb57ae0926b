-- How many people are in the network, and how many registrations?
-- weight: 20
SELECT COUNT(DISTINCT patient_id) AS people, COUNT(*) AS registrations FROM patients;
