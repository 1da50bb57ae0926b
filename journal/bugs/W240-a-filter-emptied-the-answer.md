# W240. In self-service, one table's filter emptied the whole answer

**How it showed.** With suppression, a `FULL JOIN`, a `UNION ALL` or an outer join of cells gave no rows if one side's filter picked few patients. So did any `GROUP BY` under a filter that left out few.

**Cause.** Each filter's two counts were supports of the whole answer, and of every row's presence.

**Fix.** They are supports of the aggregates above that filter, and of no row. Those whom a filter picks are counted only where they can exclude others: in `NOT IN`, and in a union or a full join that is
filtered again. Where such an aggregate decides which rows there are, or their order, the query fails and says why, whatever its rows are (`policy/src/complements.rs`).

**Test.** `a_filter_that_picks_few_hides_no_large_cell_in_self_service` and `a_filter_that_leaves_out_few_masks_its_own_cells_or_says_so` in `judge/tests/policy/outer_joins.rs`, and
`self_service_shows_just_the_large_cells_where_a_filter_picks_few` in `generated.rs`.

**Cost.** Some queries that gave an empty answer now exit 2. A filter that picks few no longer hides the masks of totals in other groups, which `GROUP BY` the same condition always showed.
