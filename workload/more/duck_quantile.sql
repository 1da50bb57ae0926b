SELECT quantile_cont(length_of_stay, 0.25), quantile_disc(length_of_stay, 0.75), median(length_of_stay) FROM encounters
-- In PostgreSQL: SELECT percentile_cont(0.25) WITHIN GROUP (ORDER BY length_of_stay), percentile_disc(0.75) WITHIN GROUP (ORDER BY length_of_stay), percentile_cont(0.5) WITHIN GROUP (ORDER BY length_of_stay) FROM encounters
