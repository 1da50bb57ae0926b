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

# Seeds from 9000 on strain the fixed point: nearly equal terms, an outlier, uneven or huge weights, and large counts.
strained <- function(d) {
  n <- nrow(d)
  switch(sample(5, 1),
    transform(d, lab = round(age + rnorm(n, 0, 10^runif(1, -2.5, 0)), 4)),
    transform(d, visits = replace(visits, 1, round(10^runif(1, 3, 9)))),
    transform(d, w = round(pmin(rlnorm(n, 3, runif(1, 2, 5)), 9e5), 3)),
    transform(d, w = round(w * 10^runif(1, 2, 4), 3), stays = stays * sample(200, 1)),
    transform(d, cost = round(age * 10^runif(1, 2, 7) + rnorm(n), 2), span = round(span * 10^runif(n, 0, 3)))
  )
}

# Seeds from 10000 on have two of these: narrow, tiny or huge values, unequal spreads, weights near 1 or 0, and near ties.
odd <- function(d) {
  n <- nrow(d)
  switch(sample(8, 1),
    transform(d, charge = 10^sample(0:9, 1) + sample(one_of(3, 100), n, TRUE) / 100),
    transform(d, lab = round(one_of(0, 90000) + sample(0:3, n, TRUE) / 10000, 4)),
    transform(d, visits = visits + one_of(1e6, 1e9)),
    transform(d, cost = round(one_of(0, 9e9) + scale(cost)[, 1] * one_of(0.02, 1e7), 2)),
    transform(d, cost = round(rnorm(n, 0, ifelse(treated == 1, 0.1, one_of(10, 1e4))), 2)),
    transform(d, w = 1 + sample(-1:1, n, TRUE) / 1000),
    transform(d, w = sample(3, n, TRUE) / 1000),
    transform(d, days = one_of(0, 1e6) + ceiling(days / max(days) * one_of(2, 20)))
  )
}
odd_terms <- function() {
  paste(sample(c("treated", "lab", one_of("visits", "log1p(visits)"), one_of("charge", "log(charge)")), sample(3, 1)), collapse = " + ")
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
  ), if (seed < 9000) random_terms() else if (seed < 10000) "age + lab + visits" else odd_terms())
  if (seed >= 9000) d <- if (seed < 10000) strained(d) else odd(odd(d))
  if (!"white" %in% d$race) formula <- sub("white", d$race[1], formula)
  rows <- if (has_weights) d[d$w > 0, ] else transform(d, w = 1)
  if (family == "cox") {
    fit <- coxph(as.formula(formula), rows, weights = w, robust = is_robust)
    variance <- vcov(fit)
  } else {
    # By default glm stops so early that its own standard errors can be off by a thousandth. With large weights its start diverges.
    link <- switch(family, linear = gaussian, logistic = binomial, poisson = poisson)
    fit <- suppressWarnings(glm(as.formula(formula), link, rows, weights = w, mustart = if (family == "logistic") 0.25 + event / 2, epsilon = 1e-13))
    scores <- model.matrix(fit) * fit$prior.weights * (fit$y - fitted(fit))
    variance <- if (is_robust) crossprod(scores[, !is.na(coef(fit)), drop = FALSE] %*% summary(fit)$cov.unscaled) else vcov(fit)
  }
  path <- function(kind) file.path(arguments[1], paste0(seed, ".", kind))
  options(scipen = 99)
  write.table(d, path("rows"), sep = ",", na = "", quote = FALSE, row.names = FALSE, col.names = FALSE)
  if (family == "linear" && seed >= 10000) {
    design <- cbind(fit$prior.weights, fit$y, if (is.null(fit$offset)) 0 else fit$offset, model.matrix(fit))
    write(sprintf("%.17g", t(design)), path("design"), ncol(design))
  }
  writeLines(paste0("FIT ", family, " '", formula, "'", if (has_weights) " WEIGHTS 'w'", if (is_robust) " ROBUST", ";"), path("request"))
  write.table(cbind(coef(fit), sqrt(diag(variance))[names(coef(fit))]), path("terms"), sep = "\t", quote = FALSE, col.names = FALSE)
}
