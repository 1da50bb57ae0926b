SELECT y, COUNT(*), COUNT(drug_id) FROM generate_series(2019, 2022) g(y) LEFT JOIN medications ON year(start_date) = y GROUP BY 1 ORDER BY 1
-- In PostgreSQL: SELECT y, COUNT(*), COUNT(drug_id) FROM generate_series(2019, 2022) g(y) LEFT JOIN medications ON extract(year FROM start_date) = y GROUP BY 1 ORDER BY 1
