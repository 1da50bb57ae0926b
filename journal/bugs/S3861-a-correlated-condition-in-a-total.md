# S3861. A correlated condition drops one patient's row from a subquery's total unmasked

- **Found by** a model's fix of S3841, and shown on running nodes. cc56a4d13 has it too.
- **How it shows.** Self-service shows a sum of `(SELECT SUM(charge) ... WHERE e.patient_id = p.patient_id AND ...)`, whose further condition reads both tables and drops one visit: 5,920 beside 5,935.
- **Cause,** by reading. That condition becomes a group join's, and `dropped_by` counts only those of inner and semi joins.
- **Fix.** The rule of [lost values](../lost-values.md).
- **Test.** `a_correlated_condition_drops_the_rows_of_a_few_from_a_subquery_s_total`, and `judge/tests/policy/lost_values.rs`.
