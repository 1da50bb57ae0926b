# S3860. Stored NULLs pad the few whose rows a cell's own `CASE` drops

- **Found by** a model's fix of S3841, and shown on running nodes. cc56a4d13 has it too.
- **How it shows.** Self-service gives `SUM(charge)` as 5,935, and `SUM(CASE WHEN ... THEN charge ELSE 0 END)` without one patient's visit as 5,920. Fifty other patients have visits without a charge.
- **Cause,** by reading. `beside_cell` in `policy/src/complements.rs` counts the rows that contribute nothing, whether the condition or a stored NULL is the reason.
- **Fix.** The rule of [lost values](../lost-values.md).
- **Test.** `stored_nulls_do_not_pad_the_few_whose_rows_a_cell_s_case_drops`, and `judge/tests/policy/lost_values.rs`.
