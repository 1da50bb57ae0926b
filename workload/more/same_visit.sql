SELECT e.enc_type, COUNT(*) FROM encounters e JOIN medications m ON m.patient_id = e.patient_id AND m.encounter_id = e.encounter_id WHERE m.drug_id = 14 GROUP BY 1 ORDER BY 1
