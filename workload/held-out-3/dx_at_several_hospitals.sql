-- weight: 3
-- At how many hospitals are patients treated for diagnosis 98?
SELECT sites, COUNT(*) AS n
FROM (SELECT patient_id, COUNT(DISTINCT hospital_id) AS sites
FROM encounters
WHERE dx_group = 98
GROUP BY patient_id) s
GROUP BY sites ORDER BY sites;
