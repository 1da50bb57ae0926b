SELECT count(*) FROM encounters WHERE date_add(admit_date, INTERVAL 30 DAY) > DATE '2020-01-01' AND dayofweek(admit_date) IN (0, 6)
-- In PostgreSQL: SELECT count(*) FROM encounters WHERE (admit_date + INTERVAL '30' DAY) > DATE '2020-01-01' AND extract(dow FROM admit_date) IN (0, 6)
