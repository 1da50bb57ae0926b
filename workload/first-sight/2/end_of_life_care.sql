-- How much acute care did decedents use in their last 90 days, by year of death?
-- weight: 2
WITH decedents AS (
  SELECT patient_id, MAX(death_date) AS died FROM patients
  WHERE death_date BETWEEN DATE '2019-01-01' AND DATE '2025-12-31' GROUP BY patient_id
), used AS (
  SELECT d.patient_id, d.died, COUNT(e.encounter_id) AS acute_visits, COALESCE(SUM(e.length_of_stay), 0) AS bed_days,
         MAX(CASE WHEN e.enc_type = 'IP' AND d.died <= e.admit_date + e.length_of_stay THEN 1 ELSE 0 END) AS died_in_hospital
  FROM decedents d
  LEFT JOIN encounters e ON e.patient_id = d.patient_id AND e.enc_type IN ('IP', 'ED', 'OS')
                        AND e.admit_date BETWEEN d.died - 90 AND d.died
  GROUP BY d.patient_id, d.died
)
SELECT EXTRACT(YEAR FROM died) AS yr, COUNT(*) AS decedents, ROUND(AVG(acute_visits), 2) AS mean_acute_visits,
       ROUND(AVG(bed_days), 1) AS mean_bed_days, SUM(died_in_hospital) AS in_hospital_deaths
FROM used GROUP BY 1 ORDER BY 1;
