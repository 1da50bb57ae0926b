# B2428. The console called a survival of 100% masked

**Found by** a model's review of studies.

**How it showed.** A point before the first event was shown as masked.

**Cause.** A standard error of 0 gave a NULL interval, which the page reads as a mask.

**Fix.** Such a point has the interval from 1 to 1, as in R.

**Test.** `a_study_fits_a_model_and_draws_a_curve`.
