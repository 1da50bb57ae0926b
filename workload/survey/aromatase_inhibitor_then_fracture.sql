-- How many aromatase inhibitor users are there, and how many later had a fracture?
-- weight: 10
WITH ai AS (SELECT patient_id, MIN(start_date) AS started FROM medications WHERE drug_id = 4059 GROUP BY patient_id),
fx AS (SELECT patient_id, MAX(admit_date) AS latest FROM encounters WHERE dx_group = 505 GROUP BY patient_id)
SELECT COUNT(*) AS users, COUNT(CASE WHEN fx.latest > ai.started THEN 1 END) AS fractured FROM ai LEFT JOIN fx ON fx.patient_id = ai.patient_id;
