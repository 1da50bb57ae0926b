-- What are the ten commonest three-character codes at children's ED visits since 2021?
SELECT SUBSTRING(e.dx_code FROM 1 FOR 3) AS category, COUNT(*) AS visits, COUNT(DISTINCT e.patient_id) AS children
FROM encounters e
JOIN patients p USING (patient_id, hospital_id)
WHERE e.enc_type = 'ED' AND e.admit_date >= DATE '2021-01-01'
  AND EXTRACT(YEAR FROM e.admit_date) - p.birth_year BETWEEN 0 AND 17
GROUP BY 1
ORDER BY visits DESC, category
LIMIT 10;
