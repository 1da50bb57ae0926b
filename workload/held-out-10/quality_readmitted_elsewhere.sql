-- How many stays are followed within 30 days by one at the same hospital, and how many at another?
-- weight: 1
WITH stays AS (
  SELECT patient_id, hospital_id, admit_date + length_of_stay AS discharged,
         LEAD(admit_date) OVER w AS next_admit, LEAD(hospital_id) OVER w AS next_hospital
  FROM encounters WHERE enc_type = 'IP' WINDOW w AS (PARTITION BY patient_id ORDER BY admit_date, encounter_id))
SELECT hospital_id, COUNT(*) AS index_stays,
       SUM(CASE WHEN next_admit - discharged BETWEEN 0 AND 30 AND next_hospital = hospital_id THEN 1 ELSE 0 END) AS same_hospital,
       SUM(CASE WHEN next_admit - discharged BETWEEN 0 AND 30 AND next_hospital <> hospital_id THEN 1 ELSE 0 END) AS elsewhere
FROM stays WHERE discharged BETWEEN '2025-01-01' AND '2025-12-31' GROUP BY hospital_id ORDER BY hospital_id;
