-- How many people had three outpatient depression visits and an antidepressant in the last two
-- years?
-- weight: 14
SELECT COUNT(*) FROM (SELECT e.patient_id FROM encounters e JOIN medications m ON m.patient_id = e.patient_id
  WHERE e.dx_group = 412 AND e.enc_type IN ('AV', 'TH') AND m.drug_id IN (2567, 3804) AND LEAST(e.admit_date, m.start_date) >= DATE '2024-01-01'
  GROUP BY e.patient_id HAVING COUNT(DISTINCT e.encounter_id) >= 3) t;
