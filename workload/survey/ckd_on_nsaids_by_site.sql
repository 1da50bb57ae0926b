-- At each hospital, how many people got an NSAID after a kidney disease diagnosis there?
-- weight: 12
SELECT e.hospital_id, COUNT(DISTINCT e.patient_id) AS n
FROM encounters e JOIN medications m ON m.patient_id = e.patient_id AND m.hospital_id = e.hospital_id AND m.start_date >= e.admit_date
WHERE e.dx_group = 407 AND m.drug_id = 2183 GROUP BY e.hospital_id ORDER BY e.hospital_id;
