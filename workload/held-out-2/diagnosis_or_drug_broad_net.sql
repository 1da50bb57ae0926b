-- How many patients have either a T38.x diagnosis or one of its drugs since 2021?
-- weight: 5
SELECT COUNT(*) AS n
FROM (SELECT patient_id FROM encounters WHERE LEFT(dx_code, 3) = 'T38' AND admit_date >= DATE '2021-01-01'
      UNION
      SELECT patient_id FROM medications WHERE drug_id IN (2652, 3889) AND start_date >= DATE '2021-01-01') u;
