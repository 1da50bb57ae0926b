-- What are the commonest diagnoses at readmission within 30 days?
-- weight: 4
SELECT dx_group, COUNT(*) AS n FROM (
  SELECT dx_group, admit_date, LAG(admit_date + length_of_stay) OVER (PARTITION BY patient_id ORDER BY admit_date, encounter_id, hospital_id) AS last_out FROM encounters WHERE enc_type = 'IP') s
WHERE admit_date > last_out AND admit_date <= last_out + 30 GROUP BY dx_group ORDER BY n DESC, dx_group LIMIT 10;
