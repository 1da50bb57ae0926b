# C28. A chart's hint gave 0 for a small rate

**How it showed.** Pointing at a bar or a dot of 0.0004 showed 0.

**Cause.** The value was formatted as a count, with three places at most.

**Fix.** The hint has the value as the table has it.

**Test.** `a_masked_count_is_drawn_as_masked_and_an_age_is_the_least` in `trefoil/tests/console.rs`, in Chromium.
