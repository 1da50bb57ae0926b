# X5052. A low `join_rows` made millions of tasks

- **Found by** a model that tested 295a1301 at size.
- **How it showed.** A join of 1.2 million rows had 900 tasks with `SET join_rows = 100000`, and 1,638,569 with 4.
- **Cause.** `Line::new` in `operators/src/segments/pairs.rs` laid the whole timeline out in the chunks of the pairs' room.
- **Fix.** The line takes its chunks from `Extent::len_beside`, as in [X5050](X5050-a-large-batch-could-not-leave-a-small-timeline.md).
- **Test.** `a_low_bound_on_a_join_makes_no_more_tasks_than_a_high_one` in `plan/tests/search.rs`.
