-- What does a 90-day episode cost that begins with a stay for group 20, by hospital?
-- weight: 1
WITH anchor AS (SELECT patient_id, encounter_id, hospital_id, admit_date FROM encounters WHERE enc_type = 'IP' AND dx_group = 20 AND admit_date BETWEEN '2024-01-01' AND '2025-12-31'),
episode AS (SELECT a.encounter_id, a.hospital_id, SUM(e.charge) AS cost
            FROM anchor a JOIN encounters e ON e.patient_id = a.patient_id AND e.admit_date BETWEEN a.admit_date AND a.admit_date + 90
            GROUP BY a.patient_id, a.encounter_id, a.hospital_id)
SELECT hospital_id, COUNT(*) AS episodes, ROUND(AVG(cost), 0) AS mean_cost FROM episode GROUP BY hospital_id ORDER BY hospital_id;
