# Joins on the patient and another column

Figures are gates a row at 75 million rows, counted by `costs --guarded`. *Before* is f97a855a. Nothing here was timed at that size.

## The problem

Seven queries of `held-out-6` matched or grouped rows by the patient and the hospital, the encounter or the provider. They were a third of its mean, and [half of the hour's slowest](the-hour-with-caps.md).

**Our first guess was wrong.** A stored order is a timeline with a longer key, so we meant to run the unchanged planner there. That can only give the cost of a join on the patient alone, and we counted that first, by deleting the condition on the hospital.

| query | before | without the hospital |
| --- | --- | --- |
| `dbplyr_copd_by_setting` | 3,336 | 2,267 |
| `sas_pediatric_asthma_ed` | 2,250 | 1,969 |
| `encounters_after_death` | 2,292 | 1,097 |
| `sas_admission_charges_by_race` | 1,266 | 787 |

So the hospital was the smaller part, and we did not build that. The cost comes from exactness: a patient may have any number of `patients` rows at one hospital.
Each visit therefore got a *weight* of 23 bits for each group of the other side. That weight was sorted for, moved back, multiplied by each term, and added up.

## What was set aside, on paper

| idea | why not |
| --- | --- |
| broadcast the first `patients` row, and correct for the others | Nothing bounds the others, or the visits that they match. The correction costs as much as the whole. |
| a flag that a hospital has no duplicates | It would be a plan that follows from the rows. |
| a cap on a batch's repeated keys, which padding pays for | Duplicates between batches stay unbounded. With a cap of a 64th, a range would still take about 450. |
| narrow weights, and wide ones only for keys with many rows | Such keys are few, but their visits are not. |
| a merge in place of the small table's sort | It saves about 120 of 830, since that table must first be sorted within its keys. |

## What was built

Each gain is that of its own step, in this order.

| step | where | query | from | to |
| --- | --- | --- | --- | --- |
| The sort of a small table with the timeline's blocks takes equalities. Both sides first go into the order of those. | `dated/small_table.rs` | `encounters_after_death` | 2,292 | 1,293 |
| | | `dbplyr_copd_by_setting` | 3,336 | 2,787 |
| A range's pairs are gathered in the small table, with a case for each of the visits' groups. Blocks of 16 rows take only their narrow terms along. What came from a projection does not move there again. | `translate/weights.rs` | `encounters_after_death` | 1,293 | 879 |
| | | `dbplyr_copd_by_setting` | 2,787 | 1,581 |
| A test for a match reads the count, if a sort has made that. | `optimizer/folds.rs` | `dbplyr_copd_by_setting` | 1,581 | 1,123 |
| Pairs that only share values are added up in a tree, without weights. | `segments/pair_totals.rs` | `dbplyr_charges_by_sex_and_setting` | 5,006 | 2,267 |
| | | `prescribing_by_setting` | 1,390 | 921 |
| An order by the hospital and the encounter, in place of a counting sort | `workload/schema.sql` | `long_supplies_from_ed` | 1,431 | 842 |
| A count by a range of up to 128 values, such as of years, needs no sort. | `segments/by_range.rs` | `sas_pediatric_asthma_ed` | 2,064 | 1,442 |
| `SUM(n - 1)` of groups with `n > 1` is taken at their rows, by two flags. Days are told apart in an order by their dates, and not by numbers. | `logical/totals.rs` | `possible_duplicate_encounters` | 2,284 | 497 |
| A comparison with what is known to be NULL is false. A wide sum is spread from its segment's end. | `logical/algebra.rs`, `segments/mod.rs` | `dq_medication_encounter_link` | 1,607 | 980 |

Rows in the order by the hospital did not use that order's stored flags, but found their keys again by kinds. Using the flags took 70 to 170 off about twenty queries that were already cheap.

### The tree

Two rows of a segment meet in the lowest node above both. So the total over all pairs is the sum, over the nodes, of the earlier half's last segment times the later half's first. At level `k` those sums have `k` more bits than a row's term, and the level has a `2^k`th of the rows.
A product of two bits is counted as their XOR, for one gate and not two. For a term of `X` bits the tree takes about `3 X` gates for each group of its own side, and `2.6 X` for each pair of groups. Rows of either side may come first in a join of two dated tables, which doubles that.

It loses to weights at about 18 groups of counts, so the planner builds both and counts them.

## What is left

- **These joins cost 900 to 2,300, and not what a filter does.** The sort of 11 million keys is about 400 of any range, and a sum of charges by 15 groups of two sides is 2,000.
- A band of dates in a stored set, such as a death within 30 days of a stay, still takes two sorts: 1,200.
- Groups by a prefix of a code still sort. The order by the code would serve their totals, but not the policy's count of patients.
- Groups by the hospital and the provider take a counting sort of 500. The disk had room for one more order only.
- A query with such a join is planned twice, which takes up to twice as long. Two fifths of `dbplyr_copd_by_setting`'s planning went to a scan for each year of birth, which could not win. A sample now ends that as soon as it weighs more than a sort.
