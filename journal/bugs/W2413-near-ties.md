# W2413. Times that differ by rounding were not tied

**Found by** a model's review of studies.

**How it showed.** With `a/12 - b/12` for a time, the log-rank test differed from R's.

**Cause.** Times were compared bit for bit. R first merges those within its tolerance.

**Fix.** `merge_near_ties` follows R's `aeqSurv`. Rounding to a grid was not chosen: it parts near times at each edge, and R's tolerance grows with the times.

**Test.** `times_are_tied_within_r_s_tolerance_and_no_further`.

**Cost.** One more sort where the time's public range has over 26 bits: a float, or an `INTEGER` without a `CHECK`. A difference of dates has fewer.
