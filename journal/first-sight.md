# Queries at first sight

A planner that is mended query by query looks good on the queries that it has seen. So sets of 30 cohort queries are written from the schema
alone, and each set's costs are recorded before anything is changed for it. The sets are in `workload/first-sight`. Figures are AND gates for
each of 75 million stored rows, from `cargo run --release -p trefoil-plan --example costs -- --guarded FILES`.

The goal is a set whose geometric mean under the default policy is within 1.25 times that of `workload/analysts`, with at most one query over 3,200.

| set | at | mean | of the analysts' then | weighted p95 | over 3,200 | refused |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 63f624c | 437 | 275 | 22,702 | 4 | 1 |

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
