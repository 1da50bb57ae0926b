# S3952. Another condition with a `LEFT JOIN` drops one patient's row unmasked

- **Found by** a model's test of 2fc72f49. Only this summary of the report has survived.
- **Cause.** The same cause as S3951.
- **Reproduced** as a kind, since the query is lost. A filter above a `LEFT JOIN`, or a `CASE` in a cell, dropped a few values along with the join's unmatched rows, and the sum was shown.
- **Fix.** The rule of [lost values](../lost-values.md).
- **Test.** `nor_any_that_a_join_loses` and the random steps in `judge/tests/policy/lost_values.rs`.
