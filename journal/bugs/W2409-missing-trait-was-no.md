# W2409. The console took a missing trait for "no"

**Found by** a model's review of studies.

**How it showed.** People of unknown race stayed in the adjusted model, as not white.

**Cause.** A trait was 1 or else 0.

**Fix.** A trait on a person's fact or age is NULL if no hospital knows the value. Table 1 gives its share among those of whom it is known.

**Test.** `the_table_follows_the_manual`.
