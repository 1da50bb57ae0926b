# S200. Under a study, the rows of a public table showed one patient's value

**How it showed.** `SELECT (SELECT MAX(zip3) FROM patients WHERE one) FROM clinics UNION ALL SELECT COUNT(*) FROM patients` gave that patient's area. So did a public table that was filtered by such a subquery,
and united with a constant.

**Cause.** Public rows became cells that rest on nobody, whatever they had read. The subquery was left to the end of the query, where it found no cell to mask; since W152, the next input of a union took it.

**Fix.** Where public rows become cells, they rest on the subqueries that they have read. Each input of a union takes only its own (`policy/src/lib.rs`).

**Test.** `the_rows_of_a_public_table_rest_on_the_subqueries_that_they_read` in `judge/tests/policy/declarations.rs`, and the `ENDINGS` of `generated.rs`.

**Cost.** None.
