# Lost values: one rule for what a condition takes from a cell

## The problem

Self-service shows a cell only if no condition below it drops just a few patients. The policy found those conditions by a list of constructs, and each entry had its own bug: S2507, S3790, S3791, S3841, and then S3860, S3861, S3951, S3952 and S4011.

The last five have two causes. The list lacked outer joins and the joins of subqueries. And every count could be padded with rows that had nothing to lose: stored NULLs, zeros, and the unmatched rows of an outer join.
The second cause is wider than any report. `SUM(charge) WHERE charge > 0 AND NOT victim` was shown beside `SUM(charge)`, with no join at all.

## The invariant

Follow each number or date that a cell is computed from back to its table. At each step on that way, the patients who lose such a value to the step's condition are none, or at least 11.

`policy/src/lost_values.rs` carries *loads* down the tree: a row, a column that is not NULL, or a number that is not zero. It matches on every kind of node and join. A step that has a condition counts only the rows with the load.
If no step loses the values of just a few, then neither do all steps together, since a union of sets that are empty or large is empty or large.

**The check** is `judge/tests/policy/lost_values.rs`. It stacks random steps, puts a condition into one, and has PostgreSQL work out each patient's share of the cell with and without it. A cell that is shown must differ for nobody, or for 11.
That judge knows nothing of the policy's counts. On 2fc72f49 it found a leak in 75 of 240 random queries. It also found one in the first version of this rule, since a lone `COUNT(x)` is normalised to a filter.
`oracle.rs` checks the other direction, that nothing more is masked than the rule says.

## Options

| option | verdict |
| --- | --- |
| One count from end to end: the patients with a stored value that does not reach the cell. It would replace `filters.rs` and `conditions.rs`. | Not built. Any filter that drops many would hide every other step, which today's tests forbid, so the policy would get wider. |
| Count what every outer join and subquery drops. | Not built. Most date windows only make flags, and would all pay. Following the values picks the joins that matter. |
| Refuse a condition on both sides of an outer join. | Not built. It refuses time to an event and the cost in a window, and leaves the padding. |
| Follow the values. | Chosen. |

So the older counts stay. They count rows, also below keys and filters, where no value flows. Deleting them would show cells that are masked today.

## Cost

`costs --self-service` on all 1,428 queries of `workload/`, in gates a stored row at full size. These are counted, and not timed.

| | refused | weighted mean | weighted 95th percentile | geometric mean |
| --- | --- | --- | --- | --- |
| 2fc72f49 | 114 | 476 | 1,744 | 158.8 |
| the first version, on the 1,312 queries that it planned | 116 | 407 | 1,744 | 160.1 |

In that version the rule added 4.7 to the weighted mean, and narrower courses took off 71.

The saving is a change of its own. The courses along a list (`lists.rs`) were sorted by ranks and sums of 29 to 61 bits, though a list of four values needs 3 and 10. It changes no mask.

## What failed

- The first version refused two queries. A filter for the first of some pairs cannot be negated without listing them, so under `Dropped::AtLeast` it counts the patients who lose all their values. And an identifier in `COUNT(DISTINCT ...)` is no value.
- A cell's own expression was first counted in each group. A generated test then had too few cells to show, so it was counted over all groups. That was a mistake, which the next section undoes.
- A filter narrows its column's bounds for the whole query, so `charge >= 1` would have made the zeros below it invisible. `Bounds::can_be_zero` answers for the column as it was made.

## Counting in each group

The count over all groups erred both ways: it masked groups that lose nothing (B4441), and let one group's losses hide another's (S4185). So a cell's own expression is counted in each group again.
The cells that the generated test of digits lost are those in which 7 or 8 of a group's 30 patients have a zero replaced by a default, and those are rightly masked. That test keeps its queries and its assertions, and has a third more with large cells.

These figures are counted by `costs --self-service`, in gates a stored row.

| on all 1,429 queries of `workload/` | refused | weighted mean | weighted 95th percentile | geometric mean |
| --- | --- | --- | --- | --- |
| over all groups (48f3a9b1) | 114 | 395.5 | 1,587 | 157.5 |
| in each group | 114 | 395.3 | 1,587 | 157.4 |

Eight queries change, from 27% less to 11% more.

**The same for `WHERE` was built and removed** (dbae5f05). For each filter on a value's way, it ran the query again with just the rows that lose the value there, and counted their patients by the query's keys.
Of the 100 queries of `held-out-5` it refused no more, and made seven cost 6 to 73% more. Only its costs were counted, and its masks were never judged.
It is not general either. It leaves the conditions of joins, and filters below a patient's total, a window or an outer join, where the rows that are lost do not say which group they would have been in.
A researcher would move the condition there, or subtract two large cells, so the rule would cost honest queries and stop nobody.

It was counted again after caps and stored moves, on the 280 queries of `held-out-5` to `held-out-8`, by `costs --self-service`:

| | refused | weighted mean | queries that cost more |
| --- | --- | --- | --- |
| without it | 28 | 254.9 | |
| with that rule | 28 | 312.5 | 36, and one of them 21 times as much |
| an allow-list that refuses what that rule would count | at least 64, on paper | | |

Neither was taken. `known_issue_two_large_cells_of_one_group_differ_by_one_patient` gets the same charge from two queries that both would let through, so S4185 is a limit of the design.

## Numbers that a condition implies

The normal form drops `x IS NOT NULL` beside `x > 0`, so `COUNT(x)` had become a count of rows, which the NULLs padded (S4443). To keep that term would not have helped, since `COUNT(*)` with the same condition is the same number.
So a count now carries the load of every number whose NULLs its condition rejects. Of the same 280 queries, 28 are refused before and after. Three cost more, by 3 to 32%, and the weighted mean goes from 254.6 to 254.9.

## What stays

- A condition is counted as a whole, and below the grouping over all groups, so a term that takes many patients' values hides one beside it. That is the subtraction of two large cells.
- Flags, and required columns at inner joins, were left out at first. [Branches and matches](branches-and-matches.md) has added them.
- `next_visit_after_seizure` now sorts, to find the visits that no other has as its next.
