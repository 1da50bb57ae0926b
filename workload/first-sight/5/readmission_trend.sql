-- How has the 30-day readmission rate changed by year, and how often is it to another hospital?
WITH stays AS (
  SELECT hospital_id, admit_date, admit_date + COALESCE(length_of_stay, 0) AS discharged,
         LEAD(admit_date) OVER w AS next_admit, LEAD(hospital_id) OVER w AS next_hospital
  FROM encounters
  WHERE enc_type = 'IP'
  WINDOW w AS (PARTITION BY patient_id ORDER BY admit_date, encounter_id, hospital_id)
)
SELECT EXTRACT(YEAR FROM admit_date) AS yr, COUNT(*) AS stays,
       ROUND(100.0 * COUNT(*) FILTER (WHERE next_admit - discharged BETWEEN 1 AND 30) / COUNT(*), 2) AS readmit_pct,
       COUNT(*) FILTER (WHERE next_admit - discharged BETWEEN 1 AND 30 AND next_hospital <> hospital_id) AS elsewhere
FROM stays
WHERE admit_date BETWEEN '2016-01-01' AND '2025-11-30'
GROUP BY 1
ORDER BY 1;
