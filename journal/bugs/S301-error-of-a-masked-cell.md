# S301. In self-service, an error told the value of a masked cell

**How it showed.** With suppression, `ORDER BY 1 / (COUNT(*) FILTER (WHERE one) - 1) LIMIT 1` failed or not by that patient. So did a formula in a `HAVING`, a window, a union or a join's condition, and a scalar subquery with two small rows.

**Cause.** Only the last projection was kept from computing with masked cells, and not where it orders a page.

**Fix.** Every operator on cells computes under `Function::Quiet`: where a support is small, what would fail is NULL. What would not fail is left as it is, so pages and conditions are PostgreSQL's (`policy/src/errors.rs`).
A scalar subquery of groups is refused unless all their keys are fixed (`policy/src/self_service/mod.rs`).

**Test.** `in_self_service_no_error_shows_a_small_cell` in `judge/tests/policy/channels.rs`: one patient's value changes no bit of the results of generated queries.

**Cost.** If PostgreSQL fails only for a masked cell, there is an answer, as there already was for the last projection. A join of cells can still fail for its bound on pairs.
Under a study small cells add up to large ones, so their errors have to be raised, as those of rows are.
