-- How many people aged 90 or more, not known to be dead, does each hospital have?
-- weight: 10
SELECT t1.hospital_id, (COUNT(DISTINCT(t1.patient_id))) AS n FROM patients t1
WHERE (2026 - t1.birth_year) >= 90 AND t1.birth_year <> 1900 AND t1.death_date IS NULL GROUP BY t1.hospital_id ORDER BY n DESC, t1.hospital_id;
