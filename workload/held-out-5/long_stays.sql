-- weight: 5
-- Admissions in 2025 at each hospital, and how many lasted two weeks or more.
SELECT hospital_id, COUNT(*) AS admissions, COUNT(*) FILTER (WHERE length_of_stay >= 14) AS long_stays
FROM encounters
WHERE enc_type = 'IP' AND EXTRACT(YEAR FROM admit_date) = 2025
GROUP BY hospital_id
ORDER BY hospital_id;
