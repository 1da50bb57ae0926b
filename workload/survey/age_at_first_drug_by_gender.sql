-- At what age do people first get each psychiatric drug, by sex?
-- weight: 3
SELECT 706 AS analysis_id, d.drug_id AS stratum_1, p.sex AS stratum_2, COUNT(*) AS count_value, CAST(AVG(1.0 * (d.drug_start_year - p.birth_year)) AS DOUBLE PRECISION) AS avg_value
FROM patients p INNER JOIN (SELECT patient_id, drug_id, MIN(EXTRACT(YEAR FROM start_date)) AS drug_start_year FROM medications WHERE drug_id IN (2567, 3804, 433, 1670) GROUP BY patient_id, drug_id) d ON p.patient_id = d.patient_id
GROUP BY d.drug_id, p.sex ORDER BY 2, 3;
