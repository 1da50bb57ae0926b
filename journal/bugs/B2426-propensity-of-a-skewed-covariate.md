# B2426. `PROPENSITY` failed on a skewed covariate

**Found by** a model's review of studies.

**How it showed.** With a log-normal cost the score failed, where `fit --iterations 14` equalled R.

**Cause.** A score took 8 steps, and has no option for more.

**Fix.** It takes 16.

**Test.** `a_score_takes_a_skewed_covariate`.

**Cost.** A score takes nearly twice the gates.
