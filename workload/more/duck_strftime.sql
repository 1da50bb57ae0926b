SELECT strftime(admit_date, '%Y-%m') ym, count(*) FROM encounters WHERE year(admit_date) = 2020 GROUP BY 1 ORDER BY 1
-- In PostgreSQL: SELECT to_char(admit_date, 'YYYY-MM') ym, count(*) FROM encounters WHERE extract(year FROM admit_date) = 2020 GROUP BY 1 ORDER BY 1
