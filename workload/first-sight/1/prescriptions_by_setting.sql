-- From which care settings are drugs 93 and 1330 prescribed, and for how many days on average?
-- weight: 5
SELECT m.drug_id, e.enc_type, COUNT(*) AS fills, ROUND(AVG(m.days_supply), 1) AS mean_days
FROM medications m, encounters e
WHERE e.patient_id = m.patient_id AND e.hospital_id = m.hospital_id AND e.encounter_id = m.encounter_id
  AND m.drug_id IN (93, 1330)
GROUP BY m.drug_id, e.enc_type
ORDER BY m.drug_id, e.enc_type;
