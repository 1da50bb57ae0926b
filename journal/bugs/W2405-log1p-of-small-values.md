# W2405. `log1p` of small values gave wrong estimates

**Found by** a model's check of other reviews' leads.

**How it showed.** Values near a billionth moved an estimate by many standard errors.

**Cause.** A logarithm has 28 bits after its point, so few of them count near 1.

**Fix.** Within 2^-9 of 1, a series gives it with 28 significant bits.

**Test.** `models_that_are_equal_on_paper_agree`.

**Cost.** Four more products a row, for the logarithm of a value with three or more decimals.
