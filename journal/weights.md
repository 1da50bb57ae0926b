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

The last commit with it is 93b05b7f. [Narrow weights](#narrow-weights) have replaced it.

Two rows of a segment meet in the lowest node above both. So the total over all pairs is the sum, over the nodes, of the earlier half's last segment times the later half's first. At level `k` those sums have `k` more bits than a row's term, and the level has a `2^k`th of the rows.
A product of two bits is counted as their XOR, for one gate and not two. For a term of `X` bits the tree takes about `3 X` gates for each group of its own side, and `2.6 X` for each pair of groups. Rows of either side may come first in a join of two dated tables, which doubles that.

It loses to weights at about 18 groups of counts, so the planner builds both and counts them.

## What was left

- **These joins cost 900 to 2,300, and not what a filter does.** The sort of 11 million keys is about 400 of any range, and a sum of charges by 15 groups of two sides is 2,000.
- A band of dates in a stored set, such as a death within 30 days of a stay, still takes two sorts: 1,200.
- Groups by a prefix of a code still sort. The order by the code would serve their totals, but not the policy's count of patients.
- Groups by the hospital and the provider take a counting sort of 500. The disk had room for one more order only.
- A query with such a join is planned twice, which takes up to twice as long. Two fifths of `dbplyr_copd_by_setting`'s planning went to a scan for each year of birth, which could not win. A sample now ends that as soon as it weighs more than a sort.

## Narrow weights

Figures are counted by `costs --guarded`, and nothing here was timed on nodes. *Before* is 93b05b7f.

### The problem

Two queries that total visits by a column of `patients` were 145 of `held-out-8`'s mean of 355. The tree above takes `2.6 X` gates for each pair of groups, so it stopped at 64 groups.
Beyond those, `telehealth_share_by_race` took 5,002 gates: 1,208 to bring eight weights of 23 bits to the visits, 1,290 to multiply them by 100.0, and 2,398 to add up some 350 planes by the year.

### The design

**A segment whose weight has bit `k` set is at least `2^k` rows long.** So in any block of `2^k` rows it is the first or the last segment, and that bit can be multiplied once for the block (`segments/pair_totals`).
Each bit then costs half of the one below it. The bound follows from the rows' order alone, so it holds for any number of duplicates, and no size depends on a row.

A block needs a sum for each group of terms, which is dear for 50 years. So the lowest bits may instead be multiplied in each row, and added up side by side or in clusters.
An estimate chooses the side that brings the weights, the number of those bits, and the way to add them up. This replaces the tree.

| change, in this order | query | from | to |
| --- | --- | --- | --- |
| blocks, with seven low bits in clusters | `telehealth_share_by_race` | 5,002 | 2,365 |
| blocks alone | `dbplyr_charges_by_sex_and_setting` | 2,267 | 2,052 |
| Sums of neighbours use only full adders. `compress` had wasted a half adder in each column. | the same two | 2,365; 2,052 | 2,208; 1,853 |
| Two rows are added up before their groups are told apart. | `dbplyr_charges_by_sex_and_setting` | 1,853 | 1,730 |
| four low bits in clusters, once the estimate no longer counted their sums twice | the same | 1,730 | 1,481 |
| The visits may bring the weights, and a term of one bit doubles its weight. These two were not counted apart. | `sas_admission_charges_by_race` | 921 | 798 |
| the same, and one addition for each node of the weights' tree in place of three | visits by race, joined on the patient | 202 | 130 |
| low bits side by side | visits by the year, joined on the patient | 672 | 421 |
| In a range of one year, an age at the visit reads only the `patients` row. | adults' charges in 2025, by sex and setting | 6,748 | 1,651 |
| | stays in 2025 by a band of age and the setting | 7,476 | 1,363 |
| Up to ten years are added up one by one. | visits of three years by a band of age and the setting | 4,349 | 1,619 |
| | children's visits in each of ten years | 1,270 | 524 |
| A third table is gathered at one of the two rows. | fills by their visit's setting, and by sex | 3,873 | 1,450 |

The last three changes reach no query of `workload/`. We found their shapes by writing 36 variants of this join, as another author might.
We also wrote 66 more, with eleven groupings, three lists of aggregates and both keys. Their mean fell from 2,194 to about 1,480, and none rose.

| weighted mean | before | after |
| --- | --- | --- |
| `held-out-8` | 355 | 282 |
| `held-out-7` | 243 | 226 |
| `held-out-6` | 271 | 269 |
| `first-sight` | 397 | 387 |

None of the 1,609 queries of `workload/` rose by over 1%. `usual_supply_by_site`, which had once risen to 559, is back at 134.

### What was set aside, and wrong guesses

| idea | why not |
| --- | --- |
| the low bits of the weights as a key of the groups, so that products are made once for each class | We guessed 100 gates to cluster thousands of classes. It takes about 330 for 80 classes, and 800 for 5,000. |
| sums of the visits first, moved to the projection of `patients` (paper) | It takes 6.5 gates for each group and summed bit, and twice that from the hospitals' order. Blocks take about 7. |
| to bound a weight by the largest hospital's rows (paper) | It saves four of 23 bits, and the high bits now cost nothing. |
| a counter for each segment, whose carries are the next level (paper) | It saves 7 gates a group, but suits only counts that lead their segments. |
| one table of birth years for all bands of age (paper) | It saves about a third, and only if every band takes that way. |

- The first version made plain counts dearer, 202 for 157, since a weight costs more to find than a term. It took weights from either side to mend that.
- The first bound on a task would have allowed over 2 GB, which a worker may refuse. A gate a row takes 0.3 MB of a task, and a product in each row 0.5.

### Planning time

**The goal of one second is missed.** On a loaded machine, 112 and 157 of the 1,609 queries took longer in two runs, where 167 had. The slowest took 10 and 15 s. Single runs there vary by half, so only the shares of a profile are given.

| change | what it saves |
| --- | --- |
| Groups are lanes of one wire, and all levels share one counter. | The tree was 40% of `sas_admission_charges_by_race`'s planning. That query went from about 6 s to 3. |
| A whole plan is built once in the scratch circuit, and without its formulas. It was built up to five times. | To count plans was 17% of the 45 slowest queries' time, and half of that was repeated. |
| A sample of cases counts what it adds to the plan. Taken again, it had looked free, and all its cases were built. | `dbplyr_copd_by_setting` went from about 3.7 s to 2.0. |
| A working set of over six sevenths of the rows must save twice its cut. | Ten such sets were tried in `workload/`, and all lost. Eight are no longer tried, which took 0.9 s each. |

To refuse all such sets made two queries of 11,000 gates 4 to 8% dearer, which is far more time than their planning. Other bases are a fifth of all planning. But the whole timeline wins in 58 of its 136 trials, and we found no safe rule to skip it.

### What is left

- **Exactness still costs three times what unique rows would** (paper). Only a proved bound on a patient's rows could end that.
- An age at the visit with an open range of dates still takes a sort or a scan for each edge of its bands: 1,100 for one edge, and 2,000 to 4,400 for four bands.
- A sum of charges by the race and the year takes 6,400. Their deviation by sex and year still takes wide weights, for 11,000 gates, and a task of that plan needs up to 3 GB.
- The policy's counts of patients cluster the rows a second time, which is 600 of `telehealth_share_by_race`'s 2,187.
- Groups of a text without a `LIMIT` are sorted for the result: 456 of `sas_code_frequency_table`'s 572. They lie in the order of their keys, so a compaction of about 85 would do (paper). That needs an argument that their places tell nothing.
- `providers_with_recruitable_panels`, `top_drugs_for_diagnosis`, `observed_to_expected_stay` and `followup_after_discharge_by_race` cost what they did.
