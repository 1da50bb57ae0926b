# B3793. Self-service refused ordinary queries of readmissions

**Found by** a model's test of the fix of [S2507](S2507-a-filter-above-a-table-drops-a-few.md), on running nodes.

**How it showed.** A count of readmissions, and their mean stay, were refused since their plans listed pairs. So was a count of readmitted patients, if the later stay came first in `FROM`. 6f922d06 answers them.

**Cause.** That fix counts each side's rows without a match. The planner can find the stays that no other follows, but not those that follow no other.

**Fix.** If a plan of self-service lists pairs, `compile` plans once more with `Dropped::AtLeast` (`policy/src/filters.rs`). Each inner join of events then counts only the patients who lose all their pairs, and needs 11 of them.
Such a patient loses a row of each side and a pair, so each exact count is at least 11 too: the bound shows no cell that the exact counts would mask. The choice reads no secret.

**Cost.** Such a query is planned twice. Its cells are masked if under 11 patients lose all their pairs, even if none does.

**Test.** `nor_readmissions_however_they_are_asked` in `judge/tests/policy/costs.rs`, and `readmissions_are_shown_unless_all_but_a_few_have_one` in `dropped_rows.rs`.
