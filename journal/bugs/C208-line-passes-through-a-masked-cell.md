# C208. A line was drawn through a masked cell

**How it showed.** In a chart by month, the line ran straight over a masked month, and so showed some 500 patients where there were fewer than 11.

**Cause.** Masked rows were dropped before the points were joined.

**Fix.** The line breaks there.

**Test.** `a_masked_count_is_drawn_as_masked_and_an_age_is_the_least` in `trefoil/tests/console.rs`, in Chromium.
