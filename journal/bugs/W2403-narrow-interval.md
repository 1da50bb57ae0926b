# W2403. A linear model's interval was far too narrow at some sizes

**Found by** a model's review of studies.

**How it showed.** With 109,810 degrees of freedom the margin was 0.097 standard errors.

**Cause.** The search in statrs's `inverse_cdf` fails for some large degrees.

**Fix.** Above 1,000 degrees the quantile comes from Fisher's expansion.

**Test.** `an_interval_narrows_with_each_degree_of_freedom` tries each of two million.
