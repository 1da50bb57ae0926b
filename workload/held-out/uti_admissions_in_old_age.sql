-- How many people were 75 or older at a urinary infection admission, by five-year period?
-- weight: 10
SELECT (EXTRACT(YEAR FROM admit_date)::int - EXTRACT(YEAR FROM admit_date)::int % 5) AS period, COUNT(DISTINCT patient_id) AS n
FROM encounters JOIN patients USING (patient_id, hospital_id) WHERE dx_group = 191 AND enc_type = 'IP' AND EXTRACT(YEAR FROM admit_date)::int - birth_year >= 75 GROUP BY period ORDER BY period;
