-- weight: 1
-- How many prescriptions from each emergency department since 2020 were for over 30 days?
SELECT e.hospital_id, COUNT(*) AS fills, SUM(CASE WHEN m.days_supply > 30 THEN 1 ELSE 0 END) AS over_30
FROM encounters e JOIN medications m ON m.encounter_id = e.encounter_id AND m.hospital_id = e.hospital_id
WHERE e.enc_type = 'ED' AND e.admit_date >= DATE '2020-01-01' GROUP BY 1 ORDER BY 1;
