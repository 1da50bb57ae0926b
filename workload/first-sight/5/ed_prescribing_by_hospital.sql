-- How many prescriptions from ED visits are for more than seven days, by hospital?
SELECT e.hospital_id, COUNT(*) AS prescriptions, SUM(CASE WHEN m.days_supply > 7 THEN 1 ELSE 0 END) AS over_7_days
FROM encounters e
JOIN medications m ON m.hospital_id = e.hospital_id AND m.encounter_id = e.encounter_id
WHERE e.enc_type = 'ED' AND m.days_supply IS NOT NULL AND e.admit_date BETWEEN '2020-01-01' AND '2025-12-31'
GROUP BY e.hospital_id
ORDER BY e.hospital_id;
