-- How many people over 70 have no hypertension code or drug?
-- weight: 10
SELECT COUNT(*) AS patient_num_count FROM (SELECT patient_id FROM patients WHERE birth_year <= EXTRACT(YEAR FROM DATE '2025-12-31' - INTERVAL '70 years')
  EXCEPT (SELECT patient_id FROM encounters WHERE dx_code LIKE 'E62%' UNION ALL SELECT patient_id FROM medications WHERE drug_id = 861 UNION ALL SELECT patient_id FROM medications WHERE drug_id = 2098)) t;
