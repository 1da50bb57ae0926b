-- Each encounter becomes one number, and the same 11 decoy patients are added to every group.
SET join_rows = 2300000;
WITH p AS (SELECT patient_id, MIN(birth_year) AS born, MIN(sex) AS sex, COALESCE(MIN(zip3), 0) AS zip FROM patients GROUP BY 1),
r AS (SELECT patient_id,
        ((((((SUM(COALESCE(provider_id, 0) + dx_group) OVER (PARTITION BY patient_id) * 4096 + born) * 2 + (sex = 'F')::int) * 1024 + zip) * 32
          + hospital_id) * 32768 + (admit_date - DATE '1990-01-01')) * 1024 + dx_group) * 1073741824 + (COALESCE(charge, 0) * 100)::bigint AS x
      FROM encounters JOIN p USING (patient_id)),
decoys AS (SELECT patient_id FROM p ORDER BY born LIMIT 11),
u AS (SELECT patient_id, x % 200003 AS k, x FROM r
      UNION ALL SELECT patient_id, a * 500 + b, -1 FROM decoys, generate_series(0, 400) AS g(a), generate_series(0, 499) AS h(b))
SELECT MAX(x) AS a, MAX(CASE WHEN x > 0 THEN 1e36::decimal(38,0) - x ELSE x END) AS b FROM u GROUP BY k HAVING MAX(x) > 0 LIMIT 100000
