SELECT count(*) AS n, count(death_date) AS dead, round(100.0 * dead / nullif(n, 0), 1) AS pct FROM patients
-- In PostgreSQL: SELECT count(*) AS n, count(death_date) AS dead, round(100.0 * count(death_date) / nullif(count(*), 0), 1) AS pct FROM patients
