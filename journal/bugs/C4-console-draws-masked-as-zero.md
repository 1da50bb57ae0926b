# C4. The console drew a masked count as 0

**How it showed.** A cohort of 200 patients was drawn as 0, and steps of 200 and 199 as "fewer than 11".

**Cause.** `Number(null)` is 0. And a missing row was taken to be small, though a small complement hides a row too.

**Fix.** Such a step says "masked", with a note that it may be large. A chart says how many rows it has not drawn.

**Test.** `a_masked_count_is_drawn_as_masked_and_an_age_is_the_least` in `trefoil/tests/console.rs`, in Chromium.
