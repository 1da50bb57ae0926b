# S2513. A model tells of a few patients

**Found by** a model's review of models.

**How it showed.** Under a study, two terms that differed in three patients gave their mean. Dummies made in SQL, or `z + I(z^2)`, gave the five events of a cell that no term named. `PROPENSITY` gave the rate of five patients.

**Cause.** Each term was checked by itself, and combinations only by leverage, which stops one or two patients.

**Fix.** `models/src/contrasts.rs` leaves out the patients of high leverage, and checks that every combination of the terms is still there: in the model's information, and among the rows of each outcome.
[The argument](../../crates/models/README.md#what-a-model-can-disclose) has the rules. A bound on the sum of the ten highest leverages would be a proof, but it withholds a level of 11 patients beside nearly any covariate.

**Cost.** With five 32-bit covariates on 640 rows, a linear model sends 1.9 times the bytes, a logistic one 1.4 and Cox 1.15. A Cox model of 39 such covariates no longer plans at 8 steps, and one of 35 does.
A model now needs over 10 patients for each coefficient. Of 80 random models, the 62 that passed the other checks all passed this one.

**What stays is a limit of the design,** which [the policy](../../docs/policy.md#what-it-does-not-stop) states. A variable that adds one patient's value to numbers that the researcher knows still tells that value: a constant in one arm, or a log-rank test against made-up times.
No check of the rows can stop that. Take an honest model that must be answered, and let the researcher know the responses of all its patients but one, because a formula of the query made them or a hospital that works with the researcher uploaded them.
The circuit sees the same numbers in both cases, so it answers both. The exact estimate is then one equation in one unknown. A check of the text fails too: a study may ask for any expression, and in the second case the text is the honest one.
Only noise in the answer would help, and the policy never changes a number. `AVG` has the same limit under a study. A steward who approves just one query, with `--query`, rules out the formula.
A curve's standard errors still tell roughly how many were censored. That is a count of those outside a large cell, which a study sees in any table, and hiding it would blank a whole curve for three early losses.

**Tests**, in `judge/tests/models/attacks.rs`: `two_terms_may_not_differ_in_a_few_patients` and the three after it. `known_numbers_can_pad_an_arm` shows the limit.
