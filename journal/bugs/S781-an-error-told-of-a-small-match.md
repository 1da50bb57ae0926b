# S781. An error told of a small match beside a large one

**How it showed.** Under a study with suppression and zeros hidden, rows or cells were joined to groups, several to each, and then filtered or grouped. The query failed if a large row had a small match
beside its large ones, and was answered if that match had nobody. That told one patient from none. Self-service has no such plans, and a study shows zeros by default.

**Cause.** The checks of [W400](W400-a-small-subquery-beside-cells.md) take no match for a small one. But a row that has a large match shows no gap where a small one could be.

**Fix.** Where zeros are hidden, any row that can have several matches is taken to have a small one (`check_deciding` in `policy/src/cells.rs`, and `let_pick` in `policy/src/borrowed.rs`).
To leave the small match out instead would lose a large row that only it keeps, which is W400.

**Test.** `where_zeros_are_hidden_no_error_tells_of_a_small_match_beside_a_large_one` in `judge/tests/policy/large_rows.rs`.

**Cost.** Under such a study, these fail whenever 11 patients have rows in them, even if all matches are large: an inner join of rows to several groups each; a filter of rows by an outer join's several matches;
and, below an aggregate, a window or a `LIMIT`, a filter or a grouping of such cells by other patients' values.
