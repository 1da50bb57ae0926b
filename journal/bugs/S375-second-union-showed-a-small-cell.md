# S375. Under a study, a second union showed a small cell

**How it showed.** Unite cells with rows, unite two of those, and group by a column that is a small cell. One patient's value was shown as a key. The generator of [W309](W309-few-matches-under-distinct.md) found it.

**Cause.** Those behind a row and those behind one of its cells have the same witness, and differ only in their number. Counts with the same witnesses were taken for one, so the small one was never made.

**Fix.** They are the same only if their numbers are too (`united` in `policy/src/rows.rs`; likewise `Witnesses` in `borrowed.rs`).

**Test.** `a_small_cell_among_rows_stays_small_in_a_second_union` in `judge/tests/policy/large_rows.rs`.

**Cost.** More counts of patients in such a union.
