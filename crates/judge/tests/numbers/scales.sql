-- A quotient keeps the digits of its operands, which differ from row to row. Each way for them to travel.
SELECT x / 7 FROM (VALUES (1), (2.5), (3.0000000000000000000000001), (4000000000000.5)) t (x);
SELECT CASE WHEN dx_group > 2 THEN ROUND(charge, 25) ELSE length_of_stay END / 7 FROM encounters;
SELECT COALESCE(ROUND(charge, 24), 1) / 7, GREATEST(ROUND(dx_group, 22), 2) / 7, FLOOR(charge / 3) / 7 FROM encounters;
SELECT enc_type, AVG(length_of_stay / 7.0), SUM(1.0 / (dx_group * 7000)) / 3, AVG(DISTINCT dx_group / 3.0) FROM encounters GROUP BY 1;
SELECT enc_type, MAX(x) / 1e-9, MIN(x) / 1e-9, PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY x) / 1e-9
  FROM (SELECT enc_type, dx_group * 1.0 / 3 AS x FROM encounters) t GROUP BY 1;
SELECT x / 0.0007, COUNT(*) FROM (SELECT dx_group / 3.0 AS x FROM encounters) t GROUP BY x;
SELECT LAG(x, 1, 1.0) OVER w / 0.0007, SUM(x) OVER w / 0.0007, MAX(x) OVER w / 0.0007
  FROM (SELECT dx_group, dx_group / 3.0 AS x FROM encounters GROUP BY 1) t WINDOW w AS (ORDER BY dx_group);
SELECT x / 0.0007 FROM (SELECT dx_group / 3.0 AS x FROM encounters UNION ALL SELECT birth_year FROM patients) t;
SELECT (SELECT AVG(e.dx_group) FROM encounters e WHERE e.patient_id = p.patient_id) / 0.0007 FROM patients p;
SELECT x / 0.0007 FROM patients LEFT JOIN (SELECT patient_id, AVG(dx_group) AS x FROM encounters GROUP BY 1) t USING (patient_id);
SELECT enc_type, VAR_SAMP(charge), VAR_POP(dx_group), STDDEV(charge), STDDEV_POP(length_of_stay / 7.0), (VARIANCE(dx_group) + 1) / 3
  FROM encounters GROUP BY ROLLUP (1);
SELECT (charge::float / 7)::numeric, (charge::float * 1e9)::numeric / 7, (1 / (dx_group * 1e9::float))::numeric / 7 FROM encounters;
SELECT EXTRACT(EPOCH FROM admit_date::timestamp) * 1e9 / 7, EXTRACT(EPOCH FROM admit_date) * 1e9 / 7 FROM encounters;
SELECT patient_id::numeric / 10 * 10, charge / 5 * 5, charge / 4 * 4, (dx_group / 3.0) % 0.7 FROM encounters;
SELECT (SELECT MIN(x / (p.hospital_id + 6)) FROM patients p WHERE p.zip3 > x LIMIT 1) FROM (SELECT CASE WHEN dx_group = 3 THEN 1.0 ELSE 1.000000000000000000000000 END AS x FROM encounters) t;
SELECT y / 7 FROM (SELECT CASE WHEN dx_group = 3 THEN 1.0 ELSE 1.000000000000000000000000 END AS x FROM encounters) t, LATERAL (SELECT x AS y FROM patients UNION SELECT x + 1 FROM medications) l;
SELECT v, v / 3 FROM (VALUES (1.0 / 3), (2.5), (NULL), (SQRT(2.0))) t (v);
SELECT dx_group * w, w / 7 FROM encounters LEFT JOIN (VALUES (3, 1.0 / 2), (2, 2 / 3.0)) t (k, w) ON k = dx_group;
SELECT COUNT(*) FROM encounters JOIN (VALUES (2 / 3.0)) t (w) ON w = dx_group / 3.0;
