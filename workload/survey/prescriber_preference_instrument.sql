-- Using a provider's previous choice as an instrument: opioid or NSAID for back pain, and emergency
-- visits in 30 days.
-- weight: 1
WITH o AS (SELECT DISTINCT e.patient_id, e.provider_id, e.admit_date, m.drug_id FROM encounters e JOIN medications m ON m.patient_id = e.patient_id AND m.encounter_id = e.encounter_id WHERE e.dx_group = 93 AND m.drug_id IN (946, 2183) AND e.provider_id IS NOT NULL),
z AS (SELECT *, LAG(drug_id) OVER (PARTITION BY provider_id ORDER BY admit_date, patient_id, drug_id) AS previous FROM o)
SELECT previous, COUNT(*) AS n, COUNT(*) FILTER (WHERE drug_id = 946) AS got_opioid,
       COUNT(*) FILTER (WHERE EXISTS (SELECT 1 FROM encounters v WHERE v.patient_id = z.patient_id AND v.enc_type = 'ED' AND v.admit_date - z.admit_date BETWEEN 1 AND 30)) AS ed
FROM z WHERE previous IS NOT NULL GROUP BY previous ORDER BY previous;
