-- weight: 2
-- Which ten drugs most often come first in the 90 days after a first diagnosis 520?
WITH i AS (SELECT patient_id, MIN(admit_date) AS d
FROM encounters
WHERE dx_group = 520
GROUP BY patient_id),
f AS (SELECT DISTINCT ON (m.patient_id) m.patient_id, m.drug_id
FROM i JOIN medications m ON m.patient_id = i.patient_id
WHERE m.start_date BETWEEN i.d AND i.d + 90 ORDER BY m.patient_id, m.start_date, m.drug_id)
SELECT drug_id, COUNT(*) AS n
FROM f
GROUP BY drug_id ORDER BY n DESC, drug_id LIMIT 10;
