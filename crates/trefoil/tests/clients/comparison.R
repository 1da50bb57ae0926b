# The comparison that comparison.py clicks together, from the hospitals' files. Each line is a name and its numbers.
library(survival)

read <- function(table) do.call(rbind, lapply(Sys.glob(file.path(commandArgs(TRUE), "*/night-0", paste0(table, ".csv"))), read.csv))
people <- read("patients")
visits <- transform(read("encounters"), day = as.numeric(as.Date(admit_date)))
doses <- transform(read("medications"), day = as.numeric(as.Date(start_date)))

ids <- unique(doses$patient_id[doses$drug_id %in% c(7, 14)])
each <- function(rows, column, how = min, none = Inf) as.vector(tapply(rows[[column]], factor(match(rows$patient_id, ids), seq_along(ids)), how, default = none))
entries <- sapply(c(7, 14), function(drug) each(subset(doses, drug_id == drug), "day"))
entry <- pmin(entries[, 1], entries[, 2])
visits$day <- visits$day - entry[match(visits$patient_id, ids)]
people$day <- as.numeric(as.Date(people$death_date, "%Y-%m-%d")) - entry[match(people$patient_id, ids)]
outcome <- each(subset(visits, enc_type == "IP" & day > 0), "day")
death <- each(subset(people, !is.na(day)), "day")
end <- pmin(365, death, as.numeric(as.Date("2025-06-30")) - entry)
d <- data.frame(
  treated = as.integer(entries[, 1] < entries[, 2]), event = outcome <= end, days = pmin(outcome, end),
  died = death == pmin(outcome, end),
  age = as.numeric(format(as.Date(entry, origin = "1970-01-01"), "%Y")) - each(people, "birth_year", max, NA),
  female = each(transform(people, female = as.integer(sex == "F")), "female", max, NA),
  visits = pmin(10, each(subset(visits, day >= -365 & day < 0), "day", length, 0))
)[entries[, 1] != entries[, 2] & end > 0, ]

say <- function(name, ...) cat(name, format(c(...), digits = 10), "\n")
arms <- function(how) sapply(1:0, function(arm) how(d[d$treated == arm, ]))
say("patients", arms(nrow))
for (x in c("age", "visits")) {
  moments <- arms(function(arm) c(mean(arm[[x]], na.rm = TRUE), sd(arm[[x]], na.rm = TRUE)))
  say(x, moments, -diff(moments[1, ]) / sqrt(mean(moments[2, ]^2)))
}
shares <- arms(function(arm) mean(arm$female, na.rm = TRUE))
say("female", rbind(arms(function(arm) sum(arm$female, na.rm = TRUE)), 100 * shares), -diff(shares) / sqrt(mean(shares * (1 - shares))))
say("incidence", arms(function(arm) {
  rate <- glm(event ~ offset(log(days / 365250)), poisson, arm, epsilon = 1e-12)
  c(nrow(arm), sum(arm$event), sum(arm$days) / 365.25, exp(c(coef(rate), confint.default(rate))))
}))
say("events", arms(function(arm) c(nrow(arm), sum(arm$event))))
say("ended_by_death", arms(function(arm) sum(arm$died)))
for (day in (1:6 * 365) %/% 6) say(paste0("day", day), arms(function(arm) with(summary(survfit(Surv(days, event) ~ 1, arm), day), 100 * c(surv, lower, upper))))
say("log_rank", pchisq(survdiff(Surv(days, event) ~ treated, d)$chisq, 1, lower.tail = FALSE))
ratio <- function(name, model) say(name, summary(model)$conf.int[1, -2], tail(coef(summary(model))[1, ], 1), model$n)
ratio("crude", coxph(Surv(days, event) ~ treated, d))
ratio("terms", coxph(Surv(days, event) ~ treated + age + female + visits, d))
d <- na.omit(d)
score <- fitted(glm(treated ~ age + female + visits, binomial, d))
d$weight <- 1 / ifelse(d$treated == 1, score, 1 - score)
ratio("weights", coxph(Surv(days, event) ~ treated, d, weights = weight, robust = TRUE))
means <- arms(function(arm) weighted.mean(arm$age, arm$weight))
say("weighted_age", means, -diff(means) / sqrt(mean(arms(function(arm) var(arm$age)))))
