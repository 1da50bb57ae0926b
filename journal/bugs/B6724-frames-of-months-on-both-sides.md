# B6724 (open in part). A frame of months on both sides could not be planned, and self-service masks some

- **Found by** a model that tested the fix of [B5360](B5360-a-frame-of-a-year-is-refused.md). 0.4.0 refused every frame of months.
- **How it showed.** `RANGE BETWEEN INTERVAL '1 month' PRECEDING AND INTERVAL '1 month' FOLLOWING` was refused as too large to plan, even for two rows.
- **Cause.** A window was computed for each of the 16 pairs of lengths, though the calendar has only 7 of them.
- **Fix.** Only the pairs that some date has are computed (`days_in_both` in `sql/src/months.rs`).
- **Still open.** Self-service takes a row's choice of length for a choice among values. So a mean of such counts is masked if 1 to 10 patients have a row in a month of 28 days, and their median is refused. A frame in days is shown.
  No fix was tried, and this part has no test.
- **Test.** The last case of `a_frame_of_months_follows_the_calendar` in `judge/tests/behaviour.rs`.
