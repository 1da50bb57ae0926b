# Fewer cliffs

## The problem

The goals for unseen queries are a weighted mean of 400 gates a row, a p95 of 1,200 and a worst of 10,000. Over the 933 queries of `workload/{survey,held-out,held-out-2,held-out-3,analysts}`,
about half of the mean was sorts, and no one cause was a tenth of it. So we took first the shapes that had come up in several independent sets.

Figures are gates for each of 75 million rows, by `costs --guarded` with the orders by encounter, code and provider. **Nothing here was timed, and every query was in view**, so new ones will gain less.

| mean; p95; worst | f158976d | after |
| --- | --- | --- |
| `survey` | 407; 1,071; 63,850 | 333; 1,020; 30,418 |
| `held-out` | 402; 2,247; 66,221 | 369; 2,057; 66,221 |
| `held-out-2` | 446; 2,039; 27,287, and one refused | 409; 2,039; 25,980 |
| `held-out-3` | 240; 766; 36,072 | 154; 739; 14,585 |
| `analysts` | 191; 559; 917 | 189; 555; 917 |

**The worst is missed on every set but the analysts', and the p95 on two.**

## What each change gains

| change | query | before | after |
| --- | --- | --- | --- |
| a band of up to 8 values takes one sort, and a scan for each way to cut it | `transfer_routes` | 36,072 | 23,930 |
| cases that differ in a constant key are added up together | the same | 23,930 | 19,327 |
| a sort's comparisons are remembered while planning, and costs are tallied faster, which left steps to try a working set | the same | 19,327 | 15,738 |
| a sort within runs [needs no row numbers](../docs/shuffle.md) | the same; `psychiatric_follow_up_week` | 15,738; 6,171 | 14,585; 4,486 |
| rows are told their listed group's columns where they lie | `observed_to_expected_stay` | 6,181 | 2,985 |
| what reads only such columns is computed for each group | `antidepressant_weighted_comparison` | 63,836 | 6,422 |
| ranks over patients sort the projection, and not by the token | `matched_case_control_pairs` | 11,038 | 4,948 |
| a row number is unique within its partition | the same | 4,948 | 2,113 |
| a few groups with no equality are joined as constants are | `persons_observed_each_year` | 6,319 | 265 |
| `code * 1000 + 102` is a place in a list | `ohdsi_baseline_covariates` | 3,907 | 2,116 |
| in a stored order, the hospital is told apart by a fold by kind | `drug_ordered_in_admission` | 618 | 276 |
| windows fold by kind | `diabetes_with_heart_failure_per_site` | 956 | 628 |
| a picked value moves as its place in a filter's list | the same | 628 | 194 |
| distinct values of several branches use their stored order | `pneumonia_readmission_excluding_deaths` | 19,519 | 6,002 |
| a `DISTINCT` of rows that are mostly in order does not sort | `older_mothers` | 7,922 | 5,432 |
| groups are counted side by side even after a sort by them, if that is cheaper | `children_admitted_by_site` | 1,426 | 1,106 |
| a bounded row number is capped where it is read too | `stay_by_admission_number` | 3,596 | 845 |
| `LAST_VALUE` is a pick | `first_and_last_hospital_for_cancer` | 2,492 | 153 |
| an extreme date by kind is the first or last row's | `antibiotic_during_sepsis_stay` | 456 | 271 |
| an `OR` of pairs of codes lists each side's | `treated_for_matching_condition` | 504 | 70 |
| a band's buckets are a power of two wide | `readmission_from_discharge`, with products | 826 / 1,297 | 752 / 1,210 |

## Set aside

f4f66920 and f31d7a90 are reverted, only because the policy's tests did not finish on them in time. They take the mean of all from 328 to 319, and the p95 of `held-out-2` to 1,658.

| change | query | before | after |
| --- | --- | --- | --- |
| large groups lie far apart, so one row of each run is kept | `admissions_by_code_chapter` | 4,082 | 3,083 |
| so do keys with several rows, for their quotients | the survey's `usual_provider_continuity`; `bice_boxerman_continuity` | 5,473; 13,412 | 2,627; 7,551 |
| a window over distinct values has narrow counts | `consecutive_years_in_care` | 4,798 | 1,456 |
| a fold by kind in a stored order is costed | `order_to_fill_delay` | 5,036 | 4,382 |

## The busiest hour's tail hardly moved

Its dearest shapes are the days after a discharge, and sums of an amount by 18 to 31 groups. All that follows is on paper.

| idea | why not |
| --- | --- |
| a binary search within longer blocks of a band | the selects take as many products as the comparisons save gates |
| a band as a bitmap of 1,024 days | three times the products |
| a stored order by the day of discharge | its moves take about 600, as the band does |
| sums by group whose carries stay in the rows, with free prefix XORs | 4 gates and 24 products a bit for 18 groups, which weighs as much as counting side by side |
| clustering by two bits, and counting the rest side by side | 534 for 561 |

## What went wrong, or was not built

- Wide counts by kind in a stored order saved no gates and added a third to the products. Only narrow folds go that way. As a fixed rule even those make `order_to_fill_delay` 17% dearer, since its counting sort is paid anyway.
- Adding cases up together first *raised* the transfers to 28,825: the groups took a sort that was there, and scanned 54 bits for each sum.
- Dropping `HAVING COUNT(*) > 0` in the normal form took `confirmed_epilepsy_circe` from 431 to 53, but self-service then refused a query that it had answered. It was taken out again; the first table still has its gain, of about 1 in the mean of all.
- Listing the transfers' pairs would cost about 14,000 (paper), but the query could then fail for room. An operator that counts them in the sorted order would take about 10,000, for that one shape.
- `NTILE` by nine selections: about 2,300 (paper), with 3,600 rounds. It still sorts, for 3,600 to 4,000, since every visit may be another patient's.
- Groups by a prefix of a code could be summed in the code's order, but their patients could not be counted there.

## What is left

Pairs that are listed within a patient (`condition_pairs_by_lift`, `disease_trajectory_pairs`, `overlapping_inpatient_stays`: 23,000 to 30,000) have room for three times the visits, and their groups alone cost 9,000.
`risk_set_sizes_for_bleeds` (66,221) joins intervals across patients. `SELECT DISTINCT *` sorts by 177 bits. `STRING_AGG` of all of a patient's codes has no bound, and is refused.
