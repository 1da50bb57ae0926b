-- How many people ran up more than 100,000 in charges in 2025?
-- weight: 10
SELECT COUNT(*) FROM (SELECT patient_id FROM encounters WHERE EXTRACT(YEAR FROM admit_date) = 2025 GROUP BY patient_id HAVING SUM(charge) > 100000) hc;
