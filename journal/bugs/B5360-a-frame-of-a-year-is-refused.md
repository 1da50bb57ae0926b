# B5360. A window's frame of months or years was refused

- **Found by** a model's test of queries as users write them.
- **How it showed.** `ORDER BY day RANGE INTERVAL '1 year' PRECEDING` exited 2 with "a frame that reaches '1 year' in this order is not supported".
- **Cause.** A frame's distance was a fixed number of the key's units, and months differ in length.
- **Fix.** So many months are one of at most a few numbers of days. The window is computed for each of those, and a row takes its own (`sql/src/convert/window.rs`). A year thus costs twice what 365 days do, and a month four times what 30 days do.
- **What is still refused,** with advice: months in the order of a time of day. January 30 at noon and January 31 at dawn then have their bounds the wrong way round, and PostgreSQL's frame, which never moves back, depends on the other rows.
- **Test.** `a_frame_of_months_follows_the_calendar` in `judge/tests/behaviour.rs`. Its first form was the test of the refusal.
