-- Which pairs of drugs are most often filled on the same day?
-- weight: 3
SELECT a.drug_id AS drug_a, b.drug_id AS drug_b, COUNT(DISTINCT a.patient_id) AS people FROM medications a JOIN medications b ON b.patient_id = a.patient_id AND b.start_date = a.start_date AND b.drug_id > a.drug_id
GROUP BY a.drug_id, b.drug_id ORDER BY people DESC, drug_a, drug_b LIMIT 20;
