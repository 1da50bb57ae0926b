-- Equal fractions are one key, and others are not.
SELECT length_of_stay / 3.0 FROM encounters WHERE length_of_stay = 1
UNION SELECT length_of_stay * 1.0 / dx_group FROM encounters WHERE length_of_stay = 1 AND dx_group = 3;
SELECT COUNT(*) FROM encounters a, generate_series(1, 20) i WHERE (a.provider_id + i)::float / 3 IN
  (SELECT MAX((provider_id + j)::float / dx_group) FROM encounters, generate_series(1, 20) j GROUP BY encounter_id, j);
SELECT MAX(k) FROM (SELECT DENSE_RANK() OVER (ORDER BY x) AS k FROM (SELECT provider_id::float / 3 AS x FROM encounters
  UNION ALL SELECT MAX(provider_id::float / dx_group) FROM encounters GROUP BY encounter_id) b) c;
SELECT COUNT(DISTINCT x) FROM (SELECT CASE WHEN COUNT(*) > 1 THEN MAX(provider_id::float / dx_group) ELSE 1::float / 3 END AS x
  FROM encounters WHERE provider_id = 1 AND dx_group = 3 GROUP BY enc_type) t;
