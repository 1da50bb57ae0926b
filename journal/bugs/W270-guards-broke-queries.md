# W270. The guards of an `AND`, an `OR` or a `FILTER` broke queries that had been answered

**How it showed.** Since W74, in three ways. Twelve conditions like `(dx_group <> 1 OR charge > (SELECT SUM(charge) / COUNT(*) ...))` were "too long".
`r > 1 AND r < (SELECT ...)` raised the division by zero of `r` for a row that an enclosing `WHERE` drops. And inside an `EXISTS`, `... OR patient_id IN (SELECT ...)` with a quotient
lost its scan, and self-service refused it as a join that is not on the patient.

**Cause.** A guard counts a copy of the enclosing rows. That copy held the guards of all the earlier conditions, computed what can fail for rows that the query never takes, or read
the columns of an enclosing query.

**Fix.** These guards are made only if the copy cannot fail and reads no outer column (`is_harmless_guard`), as was already so for the guard of a whole `SELECT`.

**Test.** `the_guards_of_subqueries_do_not_copy_each_other` and `the_guard_of_a_subquery_raises_no_error_of_its_own`, in `judge/tests/planner.rs`;
`a_guard_ties_no_subquery_to_an_enclosing_query`, in `judge/tests/policy/self_service.rs`.

**Cost.** In those places a subquery that no row reaches raises its error, as before W74.
A cost of W74 stays: after another term of an `OR`, a correlated subquery with a `LIMIT` and a condition that can fail lists its pairs, which self-service refuses. As the first term it does not.
