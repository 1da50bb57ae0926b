-- Which diagnoses are commonest in admissions that end in death?
-- weight: 3
SELECT e.dx_group, COUNT(*) AS stays, COUNT(d.patient_id) AS deaths FROM encounters e
LEFT JOIN (SELECT patient_id, MIN(death_date) AS dod FROM patients GROUP BY patient_id) d ON d.patient_id = e.patient_id AND d.dod BETWEEN e.admit_date AND e.admit_date + COALESCE(e.length_of_stay, 0)
WHERE e.enc_type = 'IP' GROUP BY e.dx_group ORDER BY deaths DESC, e.dx_group LIMIT 10;
