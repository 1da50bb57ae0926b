# Date windows, and the help that is stored for them

## The problem

The first plans by scans cost 152 ANDs a row (geometric mean of the nine cohort queries), against a goal of 64. By operator,
a window took 60 to 149, a per-patient `MIN` 60 and 200 rounds, and a distinct count by group 120.

Figures are the compiled graph's own counts at 75 million rows (`cargo run --release -p trefoil-plan --example costs -- --plans`).
Rounds leave out proofs. Figures marked "paper" were never built.

## Step by step

| ANDs a row (rounds) | first plans | spans, ends, records | kinds by blocks | products | scans by fours, and small things |
| --- | --- | --- | --- | --- | --- |
| comorbidity | 258 (101) | 258 (101) | | 253 | 253 (101) |
| cost_by_exposure | 311 (205) | 294 (204) | | 286 | 278 (183) |
| drug_after_diagnosis | 226 (150) | 183 (126) | 149 | 132 | 126 (129) |
| feasibility | 62 (81) | 59 (80) | | 40 | 39 (78) |
| late_adverse_event | 169 (181) | 116 (161) | | 104 | 93 (162) |
| new_users | 222 (310) | 148 (121) | | 137 | 115 (121) |
| prevalence_by_year | 97 (85) | 89 (81) | | 77 | 76 (81) |
| readmission | 111 (122) | 82 (118) | | 76 | 72 (119) |
| recurrence | 94 (145) | 67 (121) | | 62 | 50 (119) |
| geometric mean | 152 | 124 | | 107 | 100 |

The small things: a carry to rows that are never sources skips the longest level of its way down, and nobody scans for a NULL
that cannot change the answer.

**The goal of 64 is missed, and so is 256 for the worst query.** What is left is in the last section. The stored help takes a
timeline from 268 planes to 366.

## A window carries only the low bits of a date

For a window of under `2^k` days we carry `k` bits of the nearest source's date, and have to know that it is not from long ago.
Two OR-scans tell: one restarts at every even bucket of `2^k` days, and one at every odd. The source is near if both see it, or
if one does and the low bits wrapped, which is one majority gate. Where those scans restart costs about 30 gates a row and a stage
to work out, so it is stored for `k` up to 10: 20 planes. A 30-day window went from 72 gates a row to 43, its filter included.

A window that begins further off has three forms, tried in this order:

| form | when | example | gates a row, whole query |
| --- | --- | --- | --- |
| runs of sources that lie close together | it begins within its own width | 7 to 90 days | 93 |
| first and last source of each class of buckets | up to 32 classes | 335 to 395 days | 1,487 |
| merge with a shifted copy of the timeline | anything, and counts | pairs within 30 days | 3,746 |

On paper, classes would take 360 for the first example, which is why there are two forms and not one.

## Maxima

A running maximum was a comparison and then a choice at each of some 35 levels: 497 rounds for "an encounter during a fill".
Going down from the top bit, each bit of the result needs only the bits above it, so the levels overlap, at the same three
gates a bit. With the target's own day taken apart, that query has 201 rounds.

For a table with no date, such as `patients`, the merge stores which rows set a record in each narrow column: 12 planes.
`MIN(birth_year)` is then the last record, a plain carry: 22 gates and 40 rounds, where it was 60 and 244.

## Distinct patients by group

Conflicting `patients` rows mean that a patient can be in several groups, and twice in one. A scan for each group cost 6 gates a
row and group. Comparing the rows of a small block with each other first leaves the scans to one row in 4 to 32: 120 to 71 for
15 groups (the band of age included), and 530 groups take 854 for the whole query.

## Products

The merge stores the AND of neighbouring planes of codes, dates and the first bytes of texts (63 planes). Any function of two such
bits is then free, which halves a comparison with a constant. Triples would save two thirds and not half, for 160 planes (paper).

## What is left, and what we did not build

- **The final counts** are 238 of comorbidity's 253, 220 of cost_by_exposure's 278, and 59 of prevalence's 76. See `grouped-counts.md`.
  Our first paper estimates, 8 for comorbidity and 10 for prevalence, need further stored orders. Keeping a block of 4,096 rows sorted by one column would cost each
  night about 1,000 gates a row (paper), for each column.
- **A narrow copy of `patients`.** Moving one bit to it through a stored butterfly is about 12 gates a row and 27 rounds, and the work
  there then costs 8% of what it does now: drug_after_diagnosis would come to about 70 (paper). It needs a second dataset in every
  snapshot. This is the next thing to build. (It was built: see [narrow-copies](narrow-copies.md).)
- **Counting patients on the way up a scan's tree** would save about 25 rounds (paper) in two of the nine, both light.
- **Fusing the index date's scan with its window's** would save 45 rounds for 20 more gates a row (paper). Under load, gates are dearer.
