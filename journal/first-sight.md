# Queries at first sight

A planner that is mended query by query looks good on the queries that it has seen. So sets of 30 cohort queries are written from the schema
alone, and each set's costs are recorded before anything is changed for it. The sets are in `workload/first-sight`. Figures are AND gates for
each of 75 million stored rows, from `cargo run --release -p trefoil-plan --example costs -- --guarded FILES`.

The goal is a set whose geometric mean under the default policy is within 1.25 times that of `workload/analysts`, with at most one query over 3,200.

| set | at | mean | of the analysts' then | weighted p95 | over 3,200 | refused |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 63f624c | 437 | 275 | 22,702 | 4 | 1 |
| 2 | 43ad19f | 593 | 170 | 25,247 | 8 | 0 |
| 3 | 613f8d5 | 380 | 146 | 2,993 | 3 | 0 |

All three miss it. Set 3 was kept back until the work was over, and nothing has been changed for it. At 63f624c it would have cost 740, with a
p95 of 27,260 and one query refused. The rules that took the analysts' queries from 275 to 170 gained less on set 2: from 600 to 475, over the 27
of its queries that 63f624c can plan. After rules were written with each set in view, which is no longer first sight:

| set | mean | of the analysts' then | weighted p95 | over 3,200 | refused |
| --- | --- | --- | --- | --- | --- |
| 1 | 322 | 155 | 5,694 | 5 | 0 |
| 2 | 475 | 155 | 12,307 | 7 | 0 |

What is left over 3,200 mostly has to sort: it joins on something other than the patient, ranks all patients, or groups by a 56-bit code.

## Sets 4 and 5

Set 4 was written before the rules for [joins within a key](joins-within-a-key.md) were finished, and set 5 was held back until they were. A model wrote both.

| set | mean at `8b0ad91` | at first sight with the rules | of the analysts' then | over 3,200, before and after |
| --- | --- | --- | --- | --- |
| 4 | 183 | 154 | 128 | 2, 2 |
| 5 | 250 | 188 | 122 | 5, 4 |

Both miss the goal: the rules that were written for sets 1 to 4 removed one of set 5's five cliffs. All five sets have been [in view](no-listed-pairs.md) since.

## Set 1

| query | open | default policy |
| --- | --- | --- |
| attrition_dx309_trial | 333 | 340 |
| comorbid_98_309_count | 21 | 21 |
| costliest_admission_diagnoses | 2,359 | 2,802 |
| deaths_among_dx412 | 52 | 52 |
| drug861_users_by_age | 232 | 232 |
| drug_eras_persistence | 563 | 862 |
| dx98_by_sex_race | 29 | 29 |
| early_followup_landmark | 1,293 | 1,340 |
| ed_after_drug3335 | 51 | 51 |
| ed_return_72h | 1,031 | 1,047 |
| ed_volume_by_month | 107 | 107 |
| first_diagnosis_year_j54 | 76 | 76 |
| frequent_ed_users | 221 | 226 |
| hospitals_per_patient | 110 | 110 |
| inpatient_los_by_hospital | 717 | 1,564 |
| multimorbidity_and_admission | 1,196 | 1,217 |
| new_user_861_vs_2098 | 631 | 661 |
| one_year_mortality_first_stay | 151 | 151 |
| overlapping_861_3335 | 7,631 | 9,621 |
| prescriptions_by_setting | 14,297 | 22,702 |
| readmission_30d_by_hospital | 13,782 | 18,357 |
| refill_gaps | 99 | 115 |
| spending_deciles | 24,606 | refused |
| standardised_inpatient_mortality | 5,298 | 10,402 |
| telehealth_share | 26 | 39 |
| time_to_treatment_dx98 | 479 | 1,126 |
| top_drugs_in_dx309 | 1,197 | 1,197 |
| trial_screen_dx201 | 106 | 106 |
| untreated_dx520 | 108 | 108 |
| utilisation_around_drug1714 | 606 | 764 |

The p95 was a join of a fill to its visit on `(patient_id, encounter_id)`: short, often asked, and planned as several sorts of 64-bit keys.

## Set 2

| query | open | default policy |
| --- | --- | --- |
| annual_prevalence_dx98 | 128 | 129 |
| care_cascade_dx98 | 585 | 585 |
| case_control_drug861 | 279 | 279 |
| comorbidities_of_dx412 | 477 | 477 |
| continuity_of_care | 3,311 | 3,311 |
| drug3335_quarterly | 40 | 41 |
| dx520_by_zip | 96 | 96 |
| e62_subcodes | 2,960 | 4,327 |
| ed_charges_by_race | 15,113 | 25,247 |
| ed_without_primary_care | 26 | 26 |
| encounters_by_site_and_type | 81 | 84 |
| end_of_life_care | 480 | 520 |
| followup_after_discharge | 7,697 | 14,091 |
| incident_dx520_setting | 444 | 458 |
| lace_score_validation | 74,365 | 96,050 |
| last_seen_dx98 | 62 | 62 |
| life_table_dx309 | 506 | 506 |
| next_drug_after_861 | 384 | 415 |
| paediatric_ed_diagnoses | 6,576 | 6,576 |
| polypharmacy_2025 | 150 | 150 |
| possession_ratio | 319 | 324 |
| prescribed_within_week_dx309 | 49 | 50 |
| provider_panels | 2,921 | 3,053 |
| registry_completeness | 11 | 11 |
| sequence_symmetry | 26,389 | 40,903 |
| three_ed_visits_in_90_days | 156 | 156 |
| top_admission_reasons_by_site | 878 | 911 |
| transfers_between_hospitals | 50,645 | 50,645 |
| treated_share_dx201 | 23 | 23 |
| weekend_admissions | 316 | 316 |

## Set 3

Under the default policy. In blocks of four its mean is 361.

| query | gates a row | rounds |
| --- | --- | --- |
| active_prescriptions_midyear | 16 | 104 |
| admissions_by_age_sex | 2,758 | 3,596 |
| age_at_death | 122 | 169 |
| baseline_table_3335_vs_1714 | 1,338 | 2,187 |
| care_gap_dx520 | 107 | 286 |
| charges_by_setting_dx201 | 275 | 137 |
| days_covered_and_outcomes | 907 | 469 |
| drug2567_without_indication | 37 | 118 |
| dx98_then_dx309 | 89 | 174 |
| ed_to_admission | 2,993 | 5,067 |
| episodes_of_care | 7,642 | 5,445 |
| high_cost_persistence | 53,008 | 21,074 |
| incidence_dx412 | 414 | 271 |
| long_stays | 2,785 | 4,019 |
| monthly_admission_trend | 116 | 226 |
| most_dispensed_2025 | 413 | 2,207 |
| multi_site_prescribing | 829 | 4,224 |
| new_drugs_after_discharge | 34,558 | 30,287 |
| new_starts_drug93 | 10 | 85 |
| patients_shared_with_hospital8 | 107 | 101 |
| readmission_by_diagnosis | 718 | 735 |
| retention_by_entry_year | 146 | 199 |
| self_controlled_drug861 | 1,448 | 380 |
| telehealth_users_by_race | 28 | 111 |
| treatment_pattern_dx309 | 112 | 181 |
| two_visit_definition | 191 | 183 |
| visit_intervals_chronic | 668 | 332 |
| visits_per_patient_on_861 | 658 | 506 |
| women_with_y70_by_site | 110 | 197 |
| yearly_patients_dx309 | 43 | 90 |

## A hundred held out from the survey

One model wrote the survey's 603 queries and 100 more, which were set aside at random. The planner was then worked on with the survey in view, and the 100 were counted once. Gates a row, under the default policy:

| | weighted mean | weighted p95 | worst | geometric mean |
| --- | --- | --- | --- | --- |
| e31de846 | 997 | 3,336 | 113,542 | 218 |
| with the new rules, the counting sort and the new policy | 613 | 3,321 | 66,802 | 177 |
| and with three stored orders | 434 | 2,223 | 66,802 | 164 |

The set shares its author's habits with the survey, so another author's will gain less. It is also a cheap draw: the survey's own mean was 1,681. Two of the 100 became dearer, by 82% and 64%.
Self-service refuses 8 of them while planning, which have 3.7% of the weight.

The three orders are not yet in `workload/schema.sql`. They take a night from 527 to 1,160 G gates, and from 1,300 to 7,200 rounds.

## The held-out sets' first counts

Bytes a row by `costs --guarded`: the weighted mean, the weighted p95, and the worst. A model wrote each set from the schema and the generator. Bold marks the build for which the set was new.

| | `held-out-2` | `held-out-3` | `held-out-4` |
| --- | --- | --- | --- |
| e31de846 | 148; 887; 5,362 | mean not taken; 346; 6,533 | 62; 353; 2,950 |
| 4d2e4155 | **74; 349; 3,411** | **41; 162; 4,509** | 32; 311; 503 |
| the same, with the indexes | **56; 255; 3,411** | **30; 96; 4,509** | 17.9; 102; 281 |
| d1c3c550, with [more rules](fewer-cliffs.md) | | | **17.8; 96; 306** |

**The rules did not carry over.** They took over a third off the mean of `held-out-3`, which was in view, and under 1% off that of `held-out-4`, which has no such cliff. All of that set's gain is the indexes'.
The last two sets were asked for in nearly the same words, and share some questions, so the fourth is less new than its name says. Self-service refuses 2% of it by weight.

## `held-out-5`

Gates a row by `costs --guarded`. Self-service refuses 9.5% of the set by weight.

| | weighted mean | weighted p95 | worst |
| --- | --- | --- | --- |
| e31de846 | 1,893 | 10,103 | 76,101 |
| 9cad2026 | 725 | 3,220 | 35,061 |
| **e63ef87b, for which it was new** | 636 | 2,479 | 35,061 |
| **the same, with `partitioned.sql`** | 258 | 1,009 | 4,350 |
| with the changes below, which had it in view; no partitions | 593 | 2,194 | 35,061 |

| change | query | before | after |
| --- | --- | --- | --- |
| in a group's key, an integer in a `CASE`'s branch is clamped to what the conditions leave of it | `sas_ed_visit_counts` | 2,479 | 191 |
| | patients by `'5+'` or else their visits as text; `LEAST(n, 5)` costs 33.5 | 3,076 | 33.5 |
| sorted rows compare their places as integers, and only groups work out floats | the median stay by a code's first letter | 4,350 | 4,162 |
| | the same, for the 90th percentile | 5,257 | 4,516 |
| that, and a value's percentiles share their places | `dbplyr_stay_quartiles` | 6,999 | 5,702 |
| the sort for `DISTINCT` comes first, so no sort moves the places | `dbplyr_stay_quartiles` | 5,702 | 4,795 |

The other 528 queries of the held-out sets and of `workload/analysts` cost what they did.

**Groups by `SUBSTR(dx_code, 1, 1)` still sort**, for 2,000 gates, and twice beside a percentile. So `sas_standardised_mortality` stays at 20,787 and `code_chapters_in_young_adults` at 2,359. Three ideas were set aside unbuilt:

- *The stored order by code* has each letter's rows together, but not each patient's within a letter. The policy's count of patients needs that.
- *One sort for both.* For the same reason, the count wants a letter's rows by patient, and the percentile wants them by value.
- *A key of 21 bits in place of 32* is right only for valid UTF-8, and would save an estimated fifth of one sort.

## `held-out-6`

This set was written for the benchmark's own generator, and counted before anybody read it. No rule has been written for it. Gates a row, by `costs`:

| | weighted mean | weighted p95 | worst | weight over 3,000 |
| --- | --- | --- | --- | --- |
| 48f3a9b1, under a study | 803 | 3,561 | 12,383 | |
| **with caps, stored moves and the timeline of patients** | 503 | 2,293 | 7,035 | 4% |
| the same without caps | 757 | 3,336 | 12,326 | |
| 48f3a9b1, in self-service, which refuses 8 queries | 684 | 3,978 | 6,070 | |
| with the new structures, where it refuses 7 | 530 | 3,029 | 4,024 | |

So the caps carry over to a new author, and all the rest gives this one 6%. The sets that we had seen fell from 326 and 1,110 to 196 and 677.

## `held-out-7`

This set too was counted before anybody read it, with the planner of f97a855a. Under a study its weighted mean is 808 gates a row, its p95 1,867 and its worst 49,741. The weight over 3,000 is 3%.
Most of its cliffs join `encounters` to `patients` on both the patient and the hospital, as those of `held-out-6` do. The planner was then tuned on both sets.

## `held-out-8`

This set was counted at 5595c367 before anybody read it, and no rule has been written for it. Gates a row under a study, each with its own commit's schema:

| | weighted mean | weighted p95 | worst | weight over 3,000 |
| --- | --- | --- | --- | --- |
| f97a855a | 527 | 2,295 | 8,666 | 5% |
| 5595c367 | **355** | **1,290** | 5,002 | 2% |
| the same without caps | 505 | 2,267 | 8,215 | |
| the same in self-service, which refuses 5 queries | 370 | 1,473 | 5,260 | |

The two sets that the planner was tuned on fell further: `held-out-6` to 275 and 1,123, and `held-out-7` to 243 and 980.
**One model wrote all these sets, from the same request, and it repeats itself.** Several queries of this set have a near twin in `held-out-6` or `held-out-7`, and the same cost. Most of the gain is in those, so a really new author would gain less.
Two queries that total visits by a column of `patients` are 145 of the 355.

## `held-out-9`

This set was written from another request, which had the model invent its authors first. It was counted twice, and nobody who changed the planner had read it. Gates a row under a study:

| | weighted mean | weighted p95 | worst | weight over 3,000 |
| --- | --- | --- | --- | --- |
| 93b05b7f | 226 | 1,114 | 3,974 | 1% |
| cfddd3a2, with [narrow weights](weights.md#narrow-weights) and [fewer wires](fewer-wires.md) | **201** | **822** | 2,605 | none |
| the same without caps | 270 | 1,311 | 3,075 | |
| the same in self-service, which refuses 5% by weight | 276 | 1,117 | 3,324 | 1% |

**The goals of 200 and 600 are missed,** and self-service costs 1.4 times a study. This set is cheaper than `held-out-8`, which was tuned on and now costs 267 and 1,167.
Its dearest query is again the share of telehealth by race, so the model still repeats itself, and over half of the gain is in that twin.

## `held-out-10`

Under a study its first count was a weighted mean of 496 gates a row, a p95 of 1,468 and a worst of 7,893. [The costliest plans](costliest-plans.md) has the other counts, and what was then changed.
