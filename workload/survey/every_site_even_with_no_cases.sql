-- How many people had a rare drug at each hospital, listing hospitals with none too?
-- weight: 11
SELECT h.hospital_id, COALESCE(c.n, 0) AS n FROM (SELECT DISTINCT hospital_id FROM patients) h
LEFT JOIN (SELECT hospital_id, COUNT(DISTINCT patient_id) AS n FROM medications WHERE drug_id = 4059 GROUP BY hospital_id) c ON c.hospital_id = h.hospital_id ORDER BY h.hospital_id;
