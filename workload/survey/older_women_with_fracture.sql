-- How many women were 65 or older at an emergency or inpatient fracture visit?
-- weight: 16
SELECT COUNT(DISTINCT t1.patient_id) AS COUNT_DISTINCT_of_patient_id
FROM encounters t1, patients t2
WHERE (t1.patient_id = t2.patient_id) AND (t1.dx_group = 505 AND t1.enc_type IN ('ED', 'IP') AND t2.sex = 'F'
  AND DATE_PART('year', t1.admit_date) - t2.birth_year >= 65);
