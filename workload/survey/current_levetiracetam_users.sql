-- How many people filled levetiracetam in the last 12 months?
-- weight: 18
SELECT COUNT(DISTINCT patient_id) FROM medications WHERE drug_id = 3590 AND start_date > DATE '2026-01-01' - INTERVAL '12 months';
