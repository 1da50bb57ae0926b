-- weight: 1
-- At each hospital, how many emergency prescriptions since 2023 exceeded a week's supply?
SELECT e.hospital_id, COUNT(*) AS fills, SUM(CASE WHEN m.days_supply > 7 THEN 1 ELSE 0 END) AS over_a_week
FROM encounters e JOIN medications m USING (patient_id, hospital_id, encounter_id)
WHERE e.enc_type = 'ED' AND e.admit_date >= DATE '2023-01-01'
GROUP BY 1 ORDER BY 1;
