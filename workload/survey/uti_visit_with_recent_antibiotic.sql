-- What share of urinary infection visits follows an antibiotic in the last 90 days, by setting?
-- weight: 3
SELECT enc_type, COUNT(*) AS visits, COUNT(last_abx) AS recently_treated, AVG(admit_date - last_abx) AS mean_days_since FROM (
  SELECT e.patient_id, e.encounter_id, e.enc_type, e.admit_date, MAX(m.start_date) AS last_abx FROM encounters e
  LEFT JOIN medications m ON m.patient_id = e.patient_id AND m.drug_id IN (263, 1500, 1031) AND m.start_date < e.admit_date AND m.start_date >= e.admit_date - 90 WHERE e.dx_group = 191 GROUP BY 1, 2, 3, 4) t GROUP BY enc_type ORDER BY enc_type;
