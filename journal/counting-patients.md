# Counting the patients behind each cell

The count from below that this describes [hid large groups](bugs/W1-suppression-hides-large-groups.md), and is gone. Patients are counted exactly.

**The problem.** The policy needs to know whether 11 distinct patients stand behind each cell. `COUNT(DISTINCT patient)` takes about three gates a row for each
group, where a count of rows takes a fraction of one. It made two top tens five times as expensive, and `possession_ratio` almost seven. Masking cells needs
more such counts than dropping rows did.

AND gates a stored row, at 75 million rows, for an approved researcher with suppression (`--example costs -- --guarded`):

| query | open | first policy | the query's own counts | and blocks |
| --- | --- | --- | --- | --- |
| possession_ratio | 193 | 1,289 | within 3% | within 3% |
| polypharmacy | 1,431 | 2,373 | within 3% | within 3% |
| comorbidity | 109 | 550 | 550 | within 3% |
| top_inpatient_groups | 103 | 544 | 544 | within 3% |
| readmission | 70 | 138 | 184 | within 3% |
| cost_by_exposure | 137 | 292 | 299 | within 3% |
| median_stay | 494 | 1,028 | 1,018 | within 3% |
| telehealth_share | 26 | 40 | 51 | within 3% |
| readmission_with_transfers | 13,666 | 19,841 | 17,722 | 17,723 |
| matched_counts | 117 | 172 | 170 | 170 |
| all 38, over open: geometric mean | | | 1.26 | 1.03 |
| worst | | 6.7 | 5.3 | 1.45 |

**The query's own counts.** If it counts distinct patients, that is the count. If each patient has one row, a count of rows is, and its plane is usually one that
the query sums anyway.

**A lower bound is enough** to show a cell, so the policy asks for `COUNT(DISTINCT bucket(patient))`, and the planner chooses the bucket. We weighed these on paper:

| bucket | gates a row for each condition | what it masks wrongly |
| --- | --- | --- |
| each patient's first row alone | 16 for 18 groups, 60 for 530 | whole groups: nobody's first row is a second visit |
| one sampled row in each 16 to 256 | 9 to 17 | cells of up to a few hundred patients, in a dense table |
| the chunk | 0 | everything at 15 million rows, which is 18 chunks |
| **a block of 2,048 to 8,192 rows** | about 1 | a cell of 11 about one time in ten |

The histogram already counts in runs. Undoing its transform in each block, for the conditions' planes alone, says which blocks have a row of each group.
Two such blocks share no patient if one begins between them (`circuits/src/histogram/keys.rs`). In a secondary index the blocks are its own nine to a chunk,
so the bound is coarser there. The bound assumes nothing for safety. For closeness it assumes that a cell's patients are not neighbours in the order of
identifiers, which holds for linkage tokens and may not for serial numbers. So it is used only with suppression, where a miss costs one cell, and can be turned off.

Rows in another order have no blocks. There the bucket is the identifier folded to 12 bits by XOR, which is free; or to fewer, if that lets groups and
buckets be counted side by side.

**A bug that a regular table found.** Whether a patient begins in a block was first read from parities of the starts, which are free. In a table with two rows for
each patient every parity is even, so no block counted and every cell was masked. It is an OR now, for one gate a row.

**Cliffs, on 120 further queries.** The cohort queries hid them. Each was a count of patients that made the query lose its plan:

| query | open | before | after | by |
| --- | --- | --- | --- | --- |
| mean_days_between_pairs | 8,955 | 25,819 | within 3% | not testing an amount for zero, which had read both rows of each pair |
| lag_same_drug | 21 | 68 | within 5% | blocks for an aggregate without keys too |
| standardised_inpatient_mortality | 5,298 | 8,360 | within 3% | blocks wherever the rows are known to be in the patient's order |
| prescribing_by_visit | 2,960 | 17,362 | 3,861 | 32 buckets as 32 bits, which a join can fold; a distinct count made it list its pairs |
| same_day_pairs | 2,251 | 37,019 | 3,243 | the same |
| years_counting_star | 59 | 2,588 | 1,333 | the same. It is still a cliff: `COUNT(*)` over a list that is left-joined to rows |

With 32 buckets a cell needs 13 patients on average to be seen as 11. Folding a bucket as a count of rows, and not as a Boolean, took 27 bits and was worse than the sort.

**In the end,** with the planner's later rules: 1.016 times the open policy's gates over these 39 queries (worst 1.45), and 1.018 over the 60 of
`workload/first-sight` (worst 1.49). On a network of 15 million encounters all 30 analysts' queries were answered, and 1.9% of their values were not shown.
There `SELECT DISTINCT drug_id` showed 3,612 drugs by blocks and 3,650 by exact counts; four other queries showed as much both ways.
