# W350. One small row emptied the answer of a top row for each partition

**How it showed.** In self-service with suppression, join the counts by sex and diagnosis to those by sex, rank them within each sex, and keep rank 1. One man's rare diagnosis took the women's row away too, in silence.
A union did the same. Before [S302](S302-masks-show-a-small-key.md) only the men's was left out.

**Cause.** Since S302, a window after a join or a union rests on the smallest row of all partitions. A filter or an order that read it left out every row.

**Fix.** A join that has each of an aggregate's groups once at most only gives them more columns, so their supports stay with their partition (`Cells::unmixed`).
Where a small row does mask all partitions, and the window decides which rows there are or their order, the query fails and says so (`window_of_cells` in `policy/src/cells.rs`). The error tells what the masks would.

**Test.** `a_join_that_adds_denominators_spreads_no_small_row_to_other_partitions` and `a_window_that_is_masked_in_all_partitions_empties_no_answer_silently` in `judge/tests/policy/channels.rs`.

**Cost.** One more count of the cells, in such a query. After a union it fails, where before S302 it showed the partitions that have no small row.
