-- How many users of each diabetes drug are there, and how many ever had a urinary infection?
-- weight: 10
SELECT m.drug_id, COUNT(DISTINCT m.patient_id) AS users, COUNT(DISTINCT u.patient_id) AS with_uti FROM medications m LEFT JOIN (SELECT patient_id FROM encounters WHERE dx_group = 191) u ON u.patient_id = m.patient_id
WHERE m.drug_id IN (3335, 477) GROUP BY m.drug_id;
