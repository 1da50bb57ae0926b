# Totals, shares and quotients in queries that sort nothing

## The problem

Queries that sort nothing made 144 of a new author's mean of 503 gates a row. Self-service cost 1.8 times a study. We took a census of both, and then wrote 90 queries as another author might, to find what no set has yet.

All figures are gates a row, counted by `costs --guarded` at 75 million rows. Nothing was timed. "Paper" was never built.

## The census

These are the weighted means, over all sets, of the queries under 1,000 gates.

| step | gates | step | gates |
| --- | --- | --- | --- |
| totals by group | 29 | moves to a projection | 6 |
| tests for a row of the patient | 20 | values carried along a patient | 5 |
| stored orders | 8 | telling a patient's values apart | 4 |
| formulas in each row | 8 | first rows; working sets; bands | 4; 3; 3 |

No one cause is large. The dearest totals are by year or quarter with an open end, since the schema allows dates up to 2069.

## What was built

| change | query | before | after |
| --- | --- | --- | --- |
| A window's total of all groups is an aggregate of their rows, so only large groups are made (`refine/totals_of_groups.rs`). | each code's share of the visits | 3,489 | 411 |
| | `code_list_counts`, in self-service | 1,803 | 339 |
| The same, and a quotient waits for the page (`late_counts.rs`). | the top 20 codes with their shares | 3,000 | 221 |
| The stored set serves a subtree that has to stay on its reader's rows. | `readmission_to_another_hospital`, in self-service | 4,024 | 1,497 |
| A short count has its exact bound, so there are 19 groups by it and not 32. | `care_fragmentation_and_charges` | 896 | 683 |
| A patient's sum of the groups' counts is a count of rows (`rules/total_of_groups.rs`). | `continuity_of_care` | 2,485 | 1,803 |
| Small patients are divided at a narrow width on the timeline of keys. The last of each block of 64 rows has a table of its own. | the same | 1,803 | 1,158 |
| | a mean of each patient's share of visits | 1,165 | 794 |

To build the wide quotient on the timeline and then shorten it gave 993 for 1,158, but in 3,019 rounds for 1,482. Long tables get deep circuits. We kept the fewer rounds.

A group that is off the page still raises its errors. Its quotient is evaluated twice, and only the gates that find the error stay alive on the long side.

## Options that were dropped

| design | gain | why not |
| --- | --- | --- |
| a clustered index by the year (paper) | 355 to about 100, for quarters with an open end | Its copies take about 70 planes. Without them, its move takes the processors as long as most such totals do. |
| to part the rows by the high bits of the group first (paper) | 355 to 225 | It helps only beyond 200 groups. |
| a patient's sum as the difference of two running sums (paper) | 111 of 570 | The high bits need a way of their own. |
| a patient's quotient at full width on the timeline of keys (counted) | 1,165 to 967; 1,990 to 1,580 | [Other queries lose](timeline-of-keys.md), and to build both forms doubles the planning of the division. |
| a minimum cut for the columns of a working set (paper) | under 100 | Each wire still takes 13 gates. |

We had guessed that a filter on the date was lost on the way to the 204 groups of `telehealth_share_trend`. They are the quarters from 2019 to 2069.

## Self-service

**The goal of 1.3 is missed.** These are weighted means over the queries that both modes answer. The policy was not changed.

| set | self-service | a study | ratio |
| --- | --- | --- | --- |
| `held-out-4` | 120 | 65 | 1.85 |
| `held-out-5` | 200 | 112 | 1.79 |
| `held-out-6` | 346 | 220 | 1.57 |
| `held-out-7` | 261 | 195 | 1.34 |

Two cliffs are left. The top codes under a `LIMIT` fell only from about 1,790 to 1,390, since self-service has one more window over all their groups. The count of patients on each side of a percentile sorts, if the rows come from an outer join.
The rest is five to eight counts of those left out, at about 5 gates each, and some 30 for the test of whether a charge is zero.
