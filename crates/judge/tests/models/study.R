# Rscript study.R FOLDER ROWS
# A table with confounding, and what R makes of each step of a study of it.
library(survival)
arguments <- commandArgs(TRUE)
set.seed(1)
n <- as.integer(arguments[2])
d <- data.frame(id = seq_len(n), age = sample(18:95, n, TRUE), sex = sample(c("F", "M"), n, TRUE))
d$treated <- rbinom(n, 1, plogis((d$age - 70) / 20 + (d$sex == "M")))
wait <- rexp(n, exp(d$age / 50 - d$treated / 2) / 2000)
d$days <- ceiling(pmin(wait, runif(n, 0, 900), 365))
d$event <- as.integer(wait <= d$days)
write.table(d, file.path(arguments[1], "rows"), sep = ",", quote = FALSE, row.names = FALSE, col.names = FALSE)
save_terms <- function(name, ...) {
  write.table(data.frame(...), file.path(arguments[1], name), sep = "\t", quote = FALSE, row.names = FALSE, col.names = FALSE)
}

curves <- summary(survfit(Surv(days, event) ~ treated, d), times = c(30, 90, 365))
by_time <- order(curves$time)
save_terms("curves", curves$strata[by_time], curves$surv[by_time], curves$std.err[by_time])
test <- survdiff(Surv(days, event) ~ treated + strata(sex), d)
save_terms("test", names(test$n), rowSums(test$obs - test$exp), sqrt(diag(test$var)))
d$ps <- fitted(glm(treated ~ age + sex, binomial, d))
weighted <- coxph(Surv(days, event) ~ treated, d, weights = ifelse(treated == 1, 1 / ps, 1 / (1 - ps)), robust = TRUE)
save_terms("weighted", "treated", coef(weighted), sqrt(diag(vcov(weighted))))
