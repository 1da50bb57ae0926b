-- How many acute bleeds had no anticoagulant, antiplatelet or NSAID supply running?
-- weight: 10
SELECT COUNT(*) AS bleeds, COUNT(DISTINCT patient_id) AS people FROM encounters e WHERE dx_group = 402 AND enc_type IN ('ED', 'IP', 'OS') AND NOT EXISTS (
  SELECT 1 FROM medications m WHERE m.patient_id = e.patient_id AND m.drug_id IN (1799, 3036, 3505, 1884, 2183) AND e.admit_date - m.start_date BETWEEN 0 AND COALESCE(m.days_supply, 30));
