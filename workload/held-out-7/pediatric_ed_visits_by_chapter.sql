-- Children's ED visits since 2022 by first letter of the diagnosis code.
-- weight: 1
SELECT SUBSTRING(e.dx_code, 1, 1) AS chapter, COUNT(*) AS visits
FROM encounters e
JOIN patients p USING (patient_id, hospital_id)
WHERE e.enc_type = 'ED' AND e.admit_date >= DATE '2022-01-01'
  AND EXTRACT(YEAR FROM e.admit_date) - p.birth_year < 18
GROUP BY 1
ORDER BY 1;
