-- What share of diuretic starters is seen within 30 days, by the hospital that filled it?
-- weight: 4
WITH s AS (SELECT patient_id, hospital_id, start_date, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY start_date, hospital_id) AS rn FROM medications WHERE drug_id = 3420)
SELECT s.hospital_id, COUNT(DISTINCT s.patient_id) AS starters, COUNT(DISTINCT e.patient_id) AS seen FROM s LEFT JOIN encounters e ON e.patient_id = s.patient_id AND e.enc_type = 'AV' AND e.admit_date > s.start_date AND e.admit_date <= s.start_date + 30
WHERE s.rn = 1 GROUP BY s.hospital_id ORDER BY 1;
