# Fewer wires, and work that is done once

## The problem

A new author's queries cost a mean of 355 gates a row and a p95 of 1,290, and the slow ones took 1,000 to 2,600 flights. We counted the 680 queries of all eight held-out sets, and ranked the causes by weight times cost.

Figures are gates a row, counted by `costs --guarded` at 75 million rows. One was measured, and says so. "Paper" was never built.

| cause, in the sets' mean of 205 | gates | recurs as |
| --- | --- | --- |
| totals by groups | 45 | years and quarters up to 2069; sums of charges |
| sorts within keys | 15 | a death date against a visit's; the days after a discharge |
| moves to a stored order and on to a projection | 19 | fills joined to their visits |
| bands, and the first row after a discharge | 9 | follow-up and readmission |
| cuts of working sets | 7 | anything about emergency visits |

No cause is large, and the scans, counts and comparisons are near their floors. So the gains below are small, and **the goal of 200 and 600 is missed.**

## What each change gained

Each figure is that of its own step.

| change | query | before | after |
| --- | --- | --- | --- |
| A compaction shuffles blocks of 16 rows (`block_compaction.rs`). | `monthly_respiratory_surveillance` | 513 | 387 |
| | `discharge_fill_within_week` | 838 | 602 |
| Totals of capped rows compact only their groups and terms (`aggregate/compacted.rs`). | `monthly_respiratory_surveillance` | 387 | 333 |
| A working set moves the waist of what is read (`structures/src/cut.rs`). | `discharge_fill_within_week` | 602 | 509 |
| | `self_controlled_windows` | 1,409 | 1,308 |
| A window within keys shares the sort of one across them. Only the order of the key's bits had differed. | `follow_up_after_discharge` | 2,673 | 2,009 |
| A test with no end reads the first source after the discharge, where two bands have paid for that. | the same | 2,009 | 1,921 |
| A stored move masks in the short table, and a count that comes back from an order is masked last. | `dq_prescription_encounter_linkage` | 929 | 880 |
| What is made of a count that has gone to a projection is made there. | the same | 880 | 735 |
| `NTILE` searches by digits, as percentiles do. Its rounds fall from 2,600 to 1,297. | `spending_by_patient_decile` | 570 | 667 |
| A key's wide sum is the difference of two running sums (`segments/head_sums.rs`). | the same | 667 | 589 |
| A total over a band of up to 32 values takes one sort, and not one for each end (`sum_band`). | `weekend_admission_outcomes` | 1,290 | 1,167 |
| | the sorts for the number of visits in the 30 days after a stay | 6,171 | 4,603 |

These are the weighted means and p95s before the work on joins was merged, and without the test with no end and the totals over bands.

| set | mean before | after | p95 before | after | mean rounds before | after |
| --- | --- | --- | --- | --- | --- | --- |
| `held-out` | 164 | 160 | 534 | 534 | 205 | 202 |
| `held-out-2` | 252 | 245 | 754 | 681 | 264 | 258 |
| `held-out-3` | 73 | 73 | 180 | 180 | 151 | 148 |
| `held-out-4` | 70 | 70 | 218 | 218 | 146 | 146 |
| `held-out-5` | 210 | 208 | 639 | 639 | 301 | 293 |
| `held-out-6` | 271 | 267 | 1,123 | 1,123 | 351 | 340 |
| `held-out-7` | 243 | 241 | 980 | 880 | 265 | 252 |
| `held-out-8` | 355 | 341 | 1,290 | 1,290 | 289 | 274 |

### Compaction by blocks

The network takes half a gate for each of its 25 layers, and a shuffle takes four gates for a wire but about 230 for the places. After four layers a kept row is at its rank modulo 16. A free XOR then gathers each block of the result at one block of the table, so only a sixteenth as many places are opened.
A wire takes 7.9 gates in all. Blocks of 8 or 32 come out the same on paper. Past 56 wires, a place for each row is still cheaper.

**It saves bits, and little processor time.** We measured 24 wires of 16 million rows, with three parties in one process and no TLS, under the profile `quick` on a busy machine. The two were run alternately, six times each.

| | gates a row | rounds | stages | core-seconds |
| --- | --- | --- | --- | --- |
| the network | 323 | 86 | 8 | 9.5 to 10.5 |
| blocks | 218 | 90 | 15 | 10.0 to 11.0 |

The blocks' profile has more page faults, from their further stages. On real nodes the network also pays TLS and TCP for half as many bits again, which was not measured.

### Tiles

A search by single bits takes 43 rounds for each of the 56 bits of a sum of charges. Wider digits take 97 more gates and save 1,300 rounds, or 6.5 s. The cost model picks the digits, and the search's own code is gone. Such a query takes about 0.4 s longer to plan.

## Options that were dropped

| design | gain | why not |
| --- | --- | --- |
| to drop the test for NULL from an extreme that is only compared (counted) | 19 of 2,009 | The policy asks for any match all the same. |
| to sort only the stays of the stored set, after a compaction (paper) | 705 to 640 | The 60 wires cost what the shorter sort saves. |
| a count over a whole run, with its high bits found for blocks (paper) | 208 to 175 | It has as many products, and a second scan's rounds. |
| narrower keys and rows in the sort of deaths with blocks of visits (paper) | 833 to 730 | The rows' places on both sides take 140 to exchange. |
| a binary search within the blocks of a band (paper) | 620 to 545 | It has more products. |
| a patient's sum by differences, for totals by a group of patients (paper) | 633 to 500 | The choice of layers does not see the timeline of keys. |
| to part the rows by the high bit of a quarter, by two compactions (paper) | 355 to 300 | It gains only beyond 200 groups. |

## What went wrong

- Cheaper moves to a projection tipped a window over all patients into it, and `matched_case_control` rose from 824 to 1,296. Its readers had shared the move to the timeline of keys, which that choice cannot see. Such a window now stays where there is a timeline of keys.
  We first blamed the shared sort.
- `incidence_per_person_year` rose from 230 to 255 in the same way, and stays there.
- We expected the waist to halve the dearest working sets. They move charges and dates, which have no waist, and fell by 4 to 19%.

## What is left

- A visit's date against a death still takes 833, since a patient may have any number of rows in `patients`.
- Follow-up after a discharge keeps one sort of 700 for its groups by `encounter_id`, and an operator of 620 gates and 2,700 products.
- Groups by `encounter_id` and the patient's race repeat their work for each race, and cost 3,321.
