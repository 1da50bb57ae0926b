# S3161. `HAVING` unmasks a subtotal

**Found by** a model's test of the policy's fixes, on running nodes.

**How it showed.** With `HAVING COUNT(DISTINCT patient_id) >= 11`, a `ROLLUP` showed 59 survivors and their subtotal of 60.

**Cause.** The filter moves into each grouping set before the policy runs, so the subtotal never met the small row.

**Fix.** `policy/src/subtotals.rs` also looks up the smallest of the finer groups as they are before their filter.

**Test.** `a_subtotal_rests_on_the_rows_that_having_drops_by_their_cells` in `judge/tests/policy/dropped_rows.rs`.

**Still open.** A `HAVING` on keys alone moves below the aggregate, where it looks like a `WHERE`. It must stay above the union until the policy has run. `known_issue_having_on_a_key_unmasks_a_subtotal` shows it.
