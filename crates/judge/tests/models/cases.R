# Rscript cases.R FOLDER FIRST LAST ROWS
# For each seed: a random table, a random model of it, and what R makes of that. ROWS is the most that a table has.
library(survival)
arguments <- commandArgs(TRUE)
one_of <- function(...) sample(list(...), 1)[[1]]

random_table <- function(n) {
  d <- data.frame(
    id = seq_len(n), age = sample(18:95, n, TRUE), year = sample(2015:2024, n, TRUE),
    visits = rnbinom(n, size = 0.8, mu = one_of(2, 20)), smoker = runif(n) < 0.3,
    charge = round(rlnorm(n, one_of(3, 8), one_of(0.5, 1.2)), 2) + 0.01, lab = round(rnorm(n, one_of(0, -40), one_of(0.05, 3)), 4),
    race = sample(sample(c("asian", "black", "other", "white"), one_of(3, 4)), n, TRUE), site = sample(1:3, n, TRUE),
    rare = rbinom(n, 1, max(0.02, 60 / n)), w = round(one_of(rlnorm(n), sample(0:3, n, TRUE), 1 / runif(n, 0.05, 1)), 3)
  )
  d$treated <- rbinom(n, 1, plogis((d$age - 60) / 40))
  effect <- function(x, size) rnorm(1, 0, size) * (x - mean(x)) / sd(x)
  risk <- effect(d$age, 0.6) + effect(d$treated, 0.3) + effect(log1p(d$visits), 0.3) + effect(d$lab, 0.3) + one_of(0, 1, 2.5) * d$rare
  level <- one_of(-0.5, -1.5, max(-5, log(100 / n)))
  d$span <- sample(30:730, n, TRUE)
  d$event <- rbinom(n, 1, plogis(level + risk))
  d$stays <- rpois(n, exp(one_of(level, 2) + risk) * d$span / 365)
  d$cost <- round(one_of(1, 300) * (risk + one_of(rnorm(n), rt(n, 4))) + one_of(0, 5000), 2)
  wait <- rexp(n, exp(level + risk) / 365)
  d$died <- as.integer(wait <= d$span)
  d$days <- ceiling(pmin(wait, d$span) / one_of(0.01, 1, 90))
  d$lab[runif(n) < 0.05] <- NA
  d
}

random_terms <- function() {
  groups <- list(
    one_of("age", "age + I(age^2)", "I(age >= 65)", "cut(age, c(0, 40, 65, Inf))", "I(id/1000)"), "year",
    one_of("visits", "log1p(visits)"), one_of("charge", "log(charge)"), "lab", "rare",
    one_of("race", "relevel(factor(race), ref = \"white\")", "race*smoker"), one_of("factor(site)", "factor(site)/treated"),
    one_of("treated", "treated*smoker", "treated*age")
  )
  paste(sample(groups, one_of(1, 2, 3, 5, 9)), collapse = " + ")
}

for (seed in as.integer(arguments[2]):as.integer(arguments[3])) {
  set.seed(seed)
  d <- random_table(round(as.integer(arguments[4]) / one_of(1, 2, 5)))
  family <- c("linear", "logistic", "poisson", "cox")[seed %% 4 + 1]
  has_weights <- seed %/% 4 %% 2 == 1
  is_robust <- seed %/% 4 %% 3 == 1
  formula <- paste(switch(family,
    linear = one_of("cost ~", "cost ~ 0 +", "cost ~ offset(span) +"),
    logistic = one_of("event ~", "event ~", "event ~ offset(log(span)) +"),
    poisson = "stays ~ offset(log(span)) +",
    cox = one_of("Surv(days, died) ~", "Surv(days, died) ~ strata(span > 300) +")
  ), random_terms())
  if (!"white" %in% d$race) formula <- sub("white", d$race[1], formula)
  rows <- if (has_weights) d[d$w > 0, ] else transform(d, w = 1)
  if (family == "cox") {
    fit <- coxph(as.formula(formula), rows, weights = w, robust = is_robust)
    variance <- vcov(fit)
  } else {
    # By default glm stops so early that its own standard errors can be off by a thousandth.
    link <- switch(family, linear = gaussian, logistic = binomial, poisson = poisson)
    fit <- suppressWarnings(glm(as.formula(formula), link, rows, weights = w, epsilon = 1e-13))
    scores <- model.matrix(fit) * fit$prior.weights * (fit$y - fitted(fit))
    variance <- if (is_robust) crossprod(scores[, !is.na(coef(fit)), drop = FALSE] %*% summary(fit)$cov.unscaled) else vcov(fit)
  }
  path <- function(kind) file.path(arguments[1], paste0(seed, ".", kind))
  options(scipen = 99)
  write.table(d, path("rows"), sep = ",", na = "", quote = FALSE, row.names = FALSE, col.names = FALSE)
  writeLines(paste0("FIT ", family, " '", formula, "'", if (has_weights) " WEIGHTS 'w'", if (is_robust) " ROBUST", ";"), path("request"))
  write.table(cbind(coef(fit), sqrt(diag(variance))[names(coef(fit))]), path("terms"), sep = "\t", quote = FALSE, col.names = FALSE)
}
