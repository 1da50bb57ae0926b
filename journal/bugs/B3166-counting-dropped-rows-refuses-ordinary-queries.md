# B3166. Counting dropped rows refuses ordinary queries

**Found by** a model's test of the policy's fixes, on running nodes.

**How it showed.** Self-service refused four queries of `workload/survey` that 6f922d06 answers, since their plans listed pairs.

**Cause.** The fix of S2507 negates each filter above a join. The planner can keep a first pair, or a patient with two distinct visits, without listing pairs, but not the others.

**Fix.** `failing` in `policy/src/filters.rs` finds the same patients in another way: those with two rows in a partition, or those who are not kept.

**Test.** `counting_dropped_rows_refuses_no_first_row_or_distinct_count_at_any_size` in `judge/tests/policy/costs.rs`.

**An `OR` over two left joins** was refused because its negation was one term that read three rows. `fails` now moves the negation down to the comparisons. `nor_a_filter_over_two_left_joins` tests that.
