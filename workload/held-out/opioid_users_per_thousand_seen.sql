-- How many of every thousand people seen in a year filled an opioid in that year?
-- weight: 4
WITH seen AS (SELECT DISTINCT patient_id, EXTRACT(YEAR FROM admit_date) AS yr FROM encounters), rx AS (SELECT DISTINCT patient_id, EXTRACT(YEAR FROM start_date) AS yr FROM medications WHERE drug_id = 946)
SELECT s.yr, COUNT(*) AS seen, ROUND(1000.0 * COUNT(rx.patient_id) / COUNT(*), 1) AS per_1000 FROM seen s LEFT JOIN rx ON rx.patient_id = s.patient_id AND rx.yr = s.yr WHERE s.yr BETWEEN 2015 AND 2025 GROUP BY s.yr ORDER BY s.yr;
