# S3161. `HAVING` unmasks a subtotal

**Found by** a model's test of the policy's fixes, on running nodes.

**How it showed.** With `HAVING COUNT(DISTINCT patient_id) >= 11`, a `ROLLUP` showed 59 survivors and their subtotal of 60.

**Cause.** The filter moves into each grouping set before the policy runs, so the subtotal never met the small row.

**Fix.** `policy/src/subtotals.rs` also looks up the smallest of the finer groups as they are before their filter.

**Test.** `a_subtotal_rests_on_the_rows_that_having_drops_by_their_cells` in `judge/tests/policy/dropped_rows.rs`.

**A second cause.** A `HAVING` on keys alone moved below the aggregate, where it looked like a `WHERE`. `sql/src/normalize/push_down.rs` now keeps conditions above the aggregates of grouping sets.

**Test.** `a_subtotal_rests_on_the_rows_that_having_drops_by_their_keys` in the same file.

**A third cause** is in [S3580](S3580-a-rate-in-having-unmasks-a-subtotal.md): the query need not read the finer key.
