-- The 15 commonest reasons for admission in 2025, with mean stay and mean charge.
-- weight: 3
SELECT dx_group, COUNT(*) AS admissions,
       ROUND(AVG(length_of_stay), 1) AS mean_los,
       ROUND(AVG(charge), 2) AS mean_charge
FROM encounters
WHERE enc_type = 'IP' AND EXTRACT(YEAR FROM admit_date) = 2025
GROUP BY dx_group
ORDER BY admissions DESC, dx_group
LIMIT 15;
