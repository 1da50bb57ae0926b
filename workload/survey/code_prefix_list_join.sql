-- How many people match each code prefix of the value set?
-- weight: 10
SELECT v.prefix, COUNT(DISTINCT e.patient_id) AS n
FROM (VALUES ('E62'), ('E661'), ('O46'), ('T381'), ('Z99')) v (prefix) LEFT JOIN encounters e ON e.dx_code LIKE v.prefix || '%' GROUP BY v.prefix ORDER BY v.prefix;
