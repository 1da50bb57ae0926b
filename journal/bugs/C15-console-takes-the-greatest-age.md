# C15. The console took the greatest age

**How it showed.** A patient who was 15 by one hospital and 20 by another was "18 and up". The guide says that the least counts.

**Cause.** It took the least year of birth.

**Fix.** It takes the latest. `browser.py` had the same slip in its query by hand.

**Test.** `a_masked_count_is_drawn_as_masked_and_an_age_is_the_least` in `trefoil/tests/console.rs`, in Chromium.
