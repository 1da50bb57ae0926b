SELECT p.sex, COUNT(*), VAR_SAMP(EXTRACT(YEAR FROM e.admit_date) - p.birth_year) FROM encounters e JOIN patients p USING (patient_id) GROUP BY 1;
SELECT e.enc_type, VAR_POP(m.start_date - e.admit_date) FROM encounters e LEFT JOIN medications m ON m.patient_id = e.patient_id AND m.start_date > e.admit_date GROUP BY 1;
SELECT e.patient_id, SUM((m.start_date - e.admit_date) * (m.days_supply - e.length_of_stay + 1)) FROM encounters e JOIN medications m USING (patient_id) GROUP BY 1;
