SELECT EXTRACT(MONTH FROM admit_date), COUNT(*), COUNT(*) FILTER (WHERE dx_code LIKE 'E%'), COUNT(*) FILTER (WHERE dx_code NOT LIKE '%4%') FROM encounters WHERE enc_type = 'ED' GROUP BY 1;
SELECT length_of_stay IS NULL, SUM(charge), MIN(admit_date), MAX(length_of_stay), AVG(dx_group) FROM encounters WHERE enc_type = 'IP' AND dx_group <> 7 GROUP BY 1;
SELECT dx_group + 1, COUNT(DISTINCT patient_id), COUNT(DISTINCT patient_id) FILTER (WHERE charge IS NULL) FROM encounters WHERE enc_type IN ('ED', 'TH') GROUP BY 1;
SELECT enc_type, PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY length_of_stay), COUNT(DISTINCT hospital_id) FROM encounters WHERE enc_type IN ('IP', 'OS') GROUP BY 1;
SELECT charge < 50, SUM(7 - dx_group), COUNT(provider_id) FROM encounters WHERE enc_type = 'IP' AND (provider_id IS NULL OR provider_id < 5) GROUP BY 1;
SELECT COUNT(*), COUNT(DISTINCT patient_id) FROM encounters e WHERE enc_type = 'ED' AND dx_code <> '' AND NOT EXISTS (SELECT 1 FROM encounters f WHERE f.patient_id = e.patient_id AND f.enc_type = 'IP' AND f.dx_code < 'F' AND f.charge IS NULL AND f.admit_date BETWEEN e.admit_date AND e.admit_date + 30);
SELECT p.sex, COUNT(*), SUM(e.dx_group % 2) FROM patients p JOIN encounters e USING (patient_id) WHERE e.enc_type = 'IP' AND p.birth_year < 1990 AND COALESCE(p.zip3, 0) < 500 AND e.encounter_id < 1000 GROUP BY 1;
SELECT patient_id, charge IS NULL OR charge < 100, dx_code LIKE 'E%', admit_date - LAG(admit_date) OVER (PARTITION BY patient_id, charge IS NULL OR charge < 100, dx_code LIKE 'E%' ORDER BY admit_date) FROM encounters WHERE enc_type = 'ED';
SELECT SUM(1000 / (dx_group + 1)), MAX(CASE WHEN length_of_stay > 0 THEN 30 / length_of_stay END) FROM encounters WHERE enc_type = 'IP' AND provider_id IS DISTINCT FROM 3;
