# W2406. A record was kept though its adjusted end was before its start

**Found by** a model's review of OMOP.

**How it showed.** An entry on the third day of a stay took people who had left by then.

**Cause.** The Java Circe has a condition for that, and we had none.

**Fix.** The same condition, after the first record is chosen.

**Test.** `attributes_mean_what_they_do_in_java`.
