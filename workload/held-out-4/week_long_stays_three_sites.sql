-- weight: 4
-- How many patients stayed a week or longer at the three study sites since 2020?
SELECT hospital_id, COUNT(DISTINCT patient_id) AS pts, COUNT(*) AS stays FROM encounters
WHERE hospital_id IN (4, 8, 15) AND enc_type = 'IP' AND length_of_stay >= 7 AND admit_date >= DATE '2020-01-01'
GROUP BY hospital_id ORDER BY hospital_id;
