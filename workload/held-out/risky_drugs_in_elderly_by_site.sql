-- What share of each hospital's patients over 65 filled a drug that the old should avoid in 2024?
-- weight: 4
SELECT p.hospital_id, COUNT(DISTINCT p.patient_id) AS elderly, COUNT(DISTINCT p.patient_id) FILTER (WHERE m.drug_id IN (433, 1670, 946, 2183) AND m.start_date BETWEEN '2024-01-01' AND '2024-12-31') AS exposed
FROM patients p LEFT JOIN medications m ON m.patient_id = p.patient_id WHERE p.birth_year < 1959 AND (p.death_date IS NULL OR p.death_date >= '2024-01-01') GROUP BY p.hospital_id ORDER BY 1;
