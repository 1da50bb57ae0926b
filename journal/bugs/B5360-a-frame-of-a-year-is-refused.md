# B5360 (open). A window's frame of months or years is refused

- **Found by** a model's test of queries as users write them.
- **How it shows.** `ORDER BY day RANGE INTERVAL '1 year' PRECEDING` exits 2 with "a frame that reaches '1 year' in this order is not supported". The message does not say that `'365 days'` is answered.
- **Cause.** `offset` in `sql/src/convert/window.rs` needs a distance that is a fixed number of the key's units, and months differ in length.
- **A fix** is to compute each row's bound by the calendar.
- **Test.** `known_issue_a_frame_of_a_year_is_refused` in `judge/tests/behaviour.rs`.
