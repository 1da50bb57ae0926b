# Stored copies in the order of the groups

## The problem

The busiest hour is bound by processors, and its p95 is set by queries of 350 to 900 gates a row. We added up `costs --guarded --plans` by operator and weight.
Of the analysts' mean of 189 gates, 103 were by group: totals 50, totals after clustering 23, telling a patient's values apart 22, and late counts of patients 8.
Nearly all the dear ones grouped by `hospital_id` or `dx_group`, and many read only the row itself.

Figures are gates and products a row at 75 million rows, under the default policy. "Paper" was never built.

## Options

| design | a flag's move | a night | why not |
| --- | --- | --- | --- |
| switches by three bits of the hospital, as for `enc_type` (paper) | 29 | 1,600 | three classes are left, and patients are not together: about 350 for 546 |
| switches by the whole hospital; by the whole code (paper) | 49; 112 | that much for each of 80 planes | the night grows by four fifths |
| those switches, with copies made by a shuffle (paper) | the same | 4,800 | a butterfly reverses half its rows, so the ranks must be found by moving 17 or 20 planes through it |
| a Beneš network (paper) | 19 | 1,500 for the switches alone | not stable, so patients are not together |
| one sort of the whole table (paper) | 144, in six moves | twice that of chunks | its checkpoints would not fit |
| **a counting sort of each chunk, stored with its ranks** | 0, or 98 in three moves | 1,900 for both | taken |

The 0 is what matters. A wire that is, row by row, a function of copied planes is *computed again* from the copies (`Circuit::row_by_row`). So the planner need not know of the index:
the operator that adds up groups looks at its wires. A key of the groups that is any function of the index's key, such as a list of three codes, is worked out once for each run.

Every value of the key's planes is a group, 32 and not 18, so that an index knows nothing of tables or domains. Other tables' columns lie in the same planes.

## What each change gained by itself

| change | query | before | after |
| --- | --- | --- | --- |
| the index by hospital | stay_and_charge_by_site | 546, 930 | 153, 157 |
| | missing_fields_by_site | 279, 420 | 82, 87 |
| the index by code | top_inpatient_groups | 259, 259 | 32, 34 |
| | costliest_acute_diagnoses | 876, 1,611 | 142, 144 |
| | baseline_conditions_before_1330, which moves a flag | 518, 1,095 | 154, 164 |
| patients are counted along with percentiles | median_stay | 352, 444 | 249, 252 |
| | stay_length_by_site (698, 973 with no index) | 268, 303 | 142, 144 |
| a listed code is told by a few of its bits | exact_code_list | 178, 217 | 128, 160 |
| only Mondays are weeks | weekly_ed_j_codes_moving_mean | 621, 623 | 207, 209 |
| only amounts go through the switches, and flags stay | cohort_use_and_charges | 234, 256 | 152, 173 |
| a chunk's sort is undone by retracing it | polypharmacy | 224, 317 | 201, 294 |

## What it costs

| counted by `merge_costs --only=night 60000000` | G gates | a snapshot, GB a party | the last task, MB |
| --- | --- | --- | --- |
| before | 1,191 | 4.2 | 422 |
| both indexes | 1,351 | 5.7 | 769 |
| wide rows move once, by retraced ranks; no switches by three bits of the code | 1,295 | 5.4 | 711 |

**So a night still has 9% more gates**, many of them shuffled bits, which take more time than others. It was not timed at full size.
A clustered index in place of the switches by `enc_type` would save 1,000 gates a row of the 1,370. But a sum by setting within a cohort would go from 90 to 145 (paper).

## The stored format

An index is one more entry of a layout, so no type changed, and clients need no upgrade. But an earlier release would misread it, so it is format 2, which waits for `upgrade finalize`.
A network that begins with this release has it from the start. Its `upgrade status` still says format 1, and nothing stops a vote for an earlier release.

On a network that 9cad2026 had loaded, the first merge after finalizing failed: the proposer had chosen its layout before it began to wait. It now starts over when the format changes.
The fixture's test had passed, since its commands were tried again.

## Wrong guesses, and what is left

- We expected a group that is constant in a run to make percentiles as cheap as ungrouped ones, and those to be cheap. The first holds. But three continuous quartiles are six searches, at 33 gates each.
  Runs of 128 rows add 45, which longer runs for codes that lie far apart would save (paper).
- Counts of patients were first left to the index whenever a key had one. Three queries whose rows were distinct already became up to 1.7 times as dear.
- Each wire was first moved by a call of its own. The counts were the same, but only neighbouring nodes share a shuffle's step, so each would have paid the processor's time again.
- A second try at the switches saw the first try's gates as free, and made one sum five times as dear.
- Retracing costs three gates a plane for each pass, so a wide lookup pays more: observed_to_expected_bed_days went from 1,867 to 2,148. It began at 3,098.
- A wide sum by a computed group stays at 0.6 gates for each group and bit. Sorting short blocks at query time gave 14 for 18.7 on paper, and prefix sums moved to the projection gave nothing.
- One or two counts of patients by hospital within a cohort stay side by side, since a move costs more than they do.
- Adding neighbouring rows of one patient before a sum was built twice. ba2b0c86 has the version that was dropped for `Relation::FoldPairs`; both took end_of_life_care from 917 to 694.
