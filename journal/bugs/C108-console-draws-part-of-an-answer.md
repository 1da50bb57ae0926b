# C108. The console drew part of an answer as the whole

**How it showed.** A line chart, and its SVG, had the first 2,000 rows with no word of the rest. A stratum `4: 2 sites` was drawn as `2 sites`. An age
of `65-` meant any age.

**Cause.** The chart did not know of the cut, every label lost its number as a band's does, and a browser gives no value for a bad number.

**Fix.** No chart is drawn of a part, only bands lose their numbers, and a bad number is refused.

**Test.** `a_masked_count_is_drawn_as_masked_and_an_age_is_the_least` in `trefoil/tests/console.rs`, in Chromium.
