-- How many people have any visit or fill in 2025?
-- weight: 12
SELECT COUNT(*) FROM (SELECT patient_id FROM encounters WHERE admit_date BETWEEN '2025-01-01' AND '2025-12-31'
                      UNION SELECT patient_id FROM medications WHERE start_date BETWEEN '2025-01-01' AND '2025-12-31') u;
