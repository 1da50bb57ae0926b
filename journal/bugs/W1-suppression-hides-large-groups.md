# W1. Suppression left out groups of thousands of patients

**How it showed.** From a million rows on, with serial identifiers, a site of 3,000 patients was missing from an answer that said that nothing was
masked.

**Cause.** With suppression, patients were counted from below, as blocks of the timeline or as buckets of identifiers. Neighbours counted as one.

**Fix.** Patients are counted exactly, and the blocks and buckets are deleted. `SET patient_counts` is still accepted, since approved texts may have
it, and does nothing.

**Test.** The three `millions_of_rows_with_..._identifiers` in `judge/tests/policy/suppression.rs` compare 2.1 million rows with `COUNT(DISTINCT ...)`
in PostgreSQL.

**Cost.** AND gates a stored row at 75 million rows, with suppression, before and after this fix and those of S5 to S11 and S40 (`--example costs`):

| | a study | self-service |
| --- | --- | --- |
| the analysts' queries, geometric mean | 146 to 162 | 150 to 166 |
| `top_inpatient_groups` | 105 to 544 | 119 to 558 |
| `telehealth_share` | 27 to 51 | 49 to 79 |
| `workload/first-sight`, geometric mean | 368 to 430 | |
| `standardised_inpatient_mortality` | 4,122 to 35,791 | |
| `prescribing_by_visit`, the worst | 3,870 to 35,414 | |

A join that is not on the patient may now have to list its pairs with suppression, as it did without, and can then pass its bound.
