# C306. A chart placed times in the browser's zone

**How it showed.** With the browser in São Paulo, a chart by half hours of 4 November 2018 drew 00:30 after 01:00, and its line ran over masked cells.

**Cause.** The browser read a timestamp as a local time, and moved one that its clocks skip. C208 breaks a line only between two places, and these fell on one.

**Fix.** A timestamp is read in no zone. Keys that do not each get a place of their own, such as very large numbers, get bars.

**Test.** `a_masked_count_is_drawn_as_masked_and_an_age_is_the_least` in `trefoil/tests/console.rs`, in Chromium.
