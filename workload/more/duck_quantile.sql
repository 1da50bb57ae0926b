SELECT quantile_cont(length_of_stay, 0.25), quantile_disc(length_of_stay, 0.75), median(length_of_stay) FROM encounters
