-- What is each hospital's share of admissions from the three core postal areas?
-- weight: 3
SELECT p.zip3, e.hospital_id, COUNT(*) AS stays, ROUND(100.0 * COUNT(*) / SUM(COUNT(*)) OVER (PARTITION BY p.zip3), 1) AS pct
FROM encounters e JOIN patients p ON (p.patient_id, p.hospital_id) = (e.patient_id, e.hospital_id) WHERE e.enc_type = 'IP' AND p.zip3 IN (220, 221, 222) GROUP BY p.zip3, e.hospital_id ORDER BY 1, 2;
