-- How many patients aged 55 or over have at least two of five risk conditions since 2021?
-- weight: 4
SELECT COUNT(*) AS eligible
FROM (SELECT e.patient_id
      FROM encounters e JOIN patients p ON p.patient_id = e.patient_id
      WHERE p.birth_year <= 1970 AND e.dx_group IN (98, 309, 201, 304, 407) AND e.admit_date >= DATE '2021-01-01'
      GROUP BY e.patient_id
      HAVING COUNT(DISTINCT e.dx_group) >= 2) x;
