-- Which ten drugs are most often started in the month after a stroke admission?
-- weight: 4
SELECT m.drug_id, COUNT(DISTINCT m.patient_id) AS people FROM encounters e JOIN medications m ON m.patient_id = e.patient_id
WHERE e.dx_group = 510 AND e.enc_type = 'IP' AND m.start_date - (e.admit_date + COALESCE(e.length_of_stay, 0)) BETWEEN 0 AND 30
GROUP BY m.drug_id ORDER BY people DESC, m.drug_id FETCH FIRST 10 ROWS ONLY;
