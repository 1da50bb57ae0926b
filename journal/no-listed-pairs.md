# Joins that list no pairs, and results no larger than they can be

## The problem

The mean cost of `workload/` was five times its geometric mean. A few queries fell out of the timeline: one obstacle anywhere had every pair
of a join listed, and all above it sorted by 64-bit tokens. Rules for single shapes had [removed one in five](first-sight.md#sets-4-and-5) of a new set's such cliffs.
So `costs --obstacles` now ranks the causes by their part of the mean, and each mechanism below removes a cause.

Figures are AND gates for each of 75 million rows, from `costs --guarded`, before and after that mechanism. Named queries are in `workload/`.
The others are probes. A model wrote those, after it had read the planner, so they show that a mechanism works and not how often it is needed.

| over the 325 queries outside `survey` | weighted mean | p95 | worst | geometric mean |
| --- | --- | --- | --- | --- |
| `e31de846` | 1,690 | 9,186 | 130,953 | 288 |
| with [joins within a key](joins-within-a-key.md) | 1,250 | 4,616 | 47,972 | 242 |
| and the counting sort | 1,140 | 4,286 | 46,655 | 229 |
| and this page | 870 | 4,206 | 39,222 | 220 |
| and [the four rules of the policy](policy-rules.md) | 772 | 4,149 | 39,222 | 217 |

## Duplicates that cannot matter

A rule had dropped a `DISTINCT` only directly under an aggregate that ignores duplicates. Now each relation is told, from the top, which columns are read
and whether anything counts its rows (`Demand`). If nothing does, a `DISTINCT` is skipped, a join is a test for a match, and a union's branches may share rows.

| | before | after |
| --- | --- | --- |
| patients among the `DISTINCT` pairs of a stay and a fill | 27,794 | 75 |
| `RANK() = 1`, `DENSE_RANK` and `MIN() OVER` above a join | 9,615 to 14,293 | 44 to 53 |
| a `UNION` of two filters of one table, with a code or the hospital | 6,967 to 10,383 | 79 to 158 |
| a `UNION` of admissions and discharges, joined to fills | 14,458 | 709 |
| dbplyr's `SELECT DISTINCT *` before each join | 1,872 | 30 |

## Weights in place of pairs, and answers that move back

A join that is not on the patient keeps one side in the timeline. The other becomes rows that every key sees, so whatever is asked of it is a fold: one sort, and
the answer moves back. Groups across keys are done likewise. Counts of each side's patients are then scans again. Aggregates that need different rows are planned apart and put together.

This is not always cheaper than the general planner, which sorts only the tables that are read. So it is a second draft of the whole query, made only if the
first costs more than a sort, and the cheaper is kept.

| | before | after |
| --- | --- | --- |
| `ed_prescribing_by_hospital` | 23,566 | 4,221 |
| `prescribing_by_visit` | 23,314 | 3,995 |
| `same_day_pairs` | 28,920 | 2,521 |
| `ed_then_admitted` | 9,068 | 2,966 |
| `provider_panels` | 10,852 | 6,729 |
| distinct visits on each side of a left join on `encounter_id` | 41,918 | 6,116 |
| the patients of providers with 100 visits | 39,215 | 11,383 |

A percentile takes weights too: it sorts the rows once, and finds its rank in a running sum.

## The patient's number, and compaction by a shuffle

Where a token is only compared, grouped, ordered or counted, the key's number in the timeline stands for it: 27 bits for 64. Wide rows are compacted by one shuffle,
for 4 gates a bit, where the network took one for every two of its 27 layers. The two were counted together.

| | before | after |
| --- | --- | --- |
| `transfers_between_hospitals` | 46,401 | 40,399 |
| `new_drugs_after_discharge` | 30,142 | 24,688 |
| `standardised_mortality` | 18,358 | 12,771 |
| `observed_expected_stay` | 16,599 | 11,740 |
| `spending_deciles` | 8,650 | 6,896 |

## A result's bound

`HAVING COUNT(*) >= c` leaves at most one group for every `c` rows, and so does the policy's least cell. `ROW_NUMBER() <= n` leaves `n` rows for each partition.

| | before | after |
| --- | --- | --- |
| codes with 10,000 visits, in order | 5,806 | 3,314 |
| all codes by their patients, in order | 5,749 | 3,529 |
| the five commonest codes of each hospital | 10,054, in 60.8 million rows | 6,610, in 128 rows |

## Quotients that are only compared

A quotient is compared by multiplying, where its rounding cannot change the outcome. That took 9,086 from `high_cost_persistence`, and the mechanisms above another 11,400.

## Pairs without a sort

No key is taken to be unique, so a join of visits with `patients` can still need its pairs. Listing them took two sorts and a network. If both sides lie in one timeline, counts alone give each
pair its place: one side is repeated where it lies, and fetches the other through one shuffle. The pairs keep the timeline's order, so a window above them needs no sort either.

| probes, with stored orders | before | after |
| --- | --- | --- |
| `ROW_NUMBER() = 2` above a join on patient and hospital | 11,805 | 2,519 |
| `LEAD` above it | 11,971 | 4,950 |
| the median age at a visit | 9,022 | 5,242 |
| `ed_charges_by_race` | 10,743 | 6,376 |

## What the survey showed

`workload/survey` was written by a model that had not seen the planner. Its first 200 queries had a weighted mean of 390 when first counted, under the open policy and with three stored orders.
After the first two rules below all 603 had 681, and 533 after all but that for wide totals. Only the first of these is a figure at first sight.

| cause | what is done now | query | before | after |
| --- | --- | --- | --- | --- |
| `365.0` and `DATE_PART` hid an integer from every rule | they are compared as integers | `second_antidepressant_within_year`; `older_women_with_fracture` | 3,752; 855 | 37; 49 |
| i2b2 counts distinct texts that are made of numbers | the numbers are counted | `uti_occurrence_panel` | 5,290 | 464 |
| one key may have every row, so its totals are wide | only the last key of each 64 rows gets the full width | `hospital_loyalty_index`; `bice_boxerman_continuity` | 25,530; 47,607 | 3,634; 15,381 |
| a window's deviation took a root in every row | once for each partition | `stays_two_deviations_above_mean` | 96,095 | 6,229 |
| an `OR` tied three rows together | a test for each term | `long_stay_then_death_or_return` | 26,967 | 3,494 |
| `COUNT(DISTINCT (a, b))` counted a join's duplicates first | its filter moves below the groups | `men_with_breast_cancer` | 7,221 | 324 |
| a grand total was a key of the groups | it is joined to them afterwards | `copd_site_share_of_cohort` | 5,303 | 87 |

A sample of one case in many now stands for the cases within it too.

## Near misses of `held-out-5`

Six of its queries were respelled until one construct showed as the cause. They were in view, so these are not figures at first sight. Each rule changes just one of the 530 queries of the held-out sets and `analysts`.

| cause | what is done now | query | before | after |
| --- | --- | --- | --- | --- |
| a decade of age was split into its 27 bands, though the year was a group too | one row's values are taken, if they are fewer and have no group in common | `ohdsi_condition_deciles`; the same for one year | 4,741; 875 | 116; 40 |
| the year of `GREATEST` of two rows' dates read both | a piece for each row. If those cannot be merged, a key that is a constant in one is made so in all | `interacting_drugs` | 3,455 | 130 |

The two pieces alone gain nothing there: spelled as a `CASE`, the query had cost 3,507. Taking the fewer values even where they share groups made deciles over three years together cost 4,389, for 1,213.

| left | cause | without it |
| --- | --- | --- |
| `transfer_flows`, 35,061 | distinct `encounter_id` takes the second draft, whose sample of 36 cases is the first to pay for a sort that the rest share | 5,281 for distinct patients |
| `sas_died_in_hospital`, 2,194 | the same hospital: with an equality, the whole timeline is sorted and not the projection | 932 |
| `readmission_30d`, 1,630; `sas_follow_up_after_discharge`, 2,573 | distinct days of discharge are in no stored order | their sorts are 913 and 1,129 |

A second sample of cases (ef1492f4) lost. `transfer_flows` then ran out of steps, and with twice as many it took 15,235 gates, but 37,116 products for 40,047.
`ed_to_other_hospital_transfers` rose from 3,210 to 32,715.

## What failed, or was not built

- **Costing the sort first,** so that a sample of cases could end a hopeless enumeration early. It gained nothing, planned slower, and made one query a tenth dearer.
- **Half of the planning budget for the second draft.** A draft that fails spends all that it is given, so it has a quarter.
- **Tightening a result under a small `LIMIT`.** Picking the first rows is cheaper than bringing all together.
- **Narrow counts of matches, or assuming one match.** Either makes a query fail on some data, where today it is answered.

## What is left

Pairs are still listed where a group or a window reads wide columns of both rows and a window of days ties them (`transfers_between_hospitals`, `new_drugs_after_discharge`).
Groups by a piece of a text still have a result of millions of rows, and `SELECT DISTINCT *` sorts.
A quarter of the queries take more than 0.3 s to plan, as before: every alternative is costed by emitting its gates.

Under the policy and with three stored orders, the survey's weighted mean is 595, its p95 2,402 and its worst 70,442. Six of its queries send over a fifth more than at `e31de846`:
`statin_covariate_prevalence` (716 to 1,204), `prior_use_discrimination` (1,266 to 1,811), and by about a quarter `hospitals_above_network_ed_share`, `pneumonia_episodes_per_year`,
`readmission_after_merging_transfers` and `uncomplicated_uti_women`.
