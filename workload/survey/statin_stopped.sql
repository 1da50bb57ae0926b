-- How many people's statin supply ran out before 2025 though they were seen in 2025?
-- weight: 11
SELECT COUNT(*) FROM (SELECT patient_id FROM medications WHERE drug_id IN (1714, 2951) GROUP BY patient_id HAVING MAX(start_date + COALESCE(days_supply, 90)) < DATE '2025-01-01'
                      INTERSECT SELECT patient_id FROM encounters WHERE DATE_TRUNC('year', admit_date) = DATE '2025-01-01') s;
