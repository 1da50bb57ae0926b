SELECT m::date FROM generate_series('2020-01-31'::date, DATE '2020-06-01', INTERVAL 1 MONTH) g(m) ORDER BY 1
-- In PostgreSQL: SELECT m::date FROM generate_series('2020-01-31'::date, DATE '2020-06-01', INTERVAL '1' MONTH) g(m) ORDER BY 1
