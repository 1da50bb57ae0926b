-- What share of heart failure readmissions goes to a different hospital?
-- weight: 3
WITH s AS (
  SELECT dx_group, hospital_id, admit_date + length_of_stay AS out_date, LEAD(admit_date) OVER w AS next_in, LEAD(hospital_id) OVER w AS next_site
  FROM encounters WHERE enc_type = 'IP' WINDOW w AS (PARTITION BY patient_id ORDER BY admit_date, hospital_id, encounter_id))
SELECT COUNT(*) AS readmissions, SUM(CASE WHEN next_site <> hospital_id THEN 1 ELSE 0 END) AS elsewhere FROM s WHERE dx_group = 304 AND next_in - out_date BETWEEN 1 AND 30;
