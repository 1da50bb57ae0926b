# S6680. An outer join brought one patient's values in twice

- **Found by** a model that looked for [S5720](S5720-a-branch-of-a-union-brings-one-value-in.md) elsewhere.
- **How it showed.** In self-service, `SUM(charge) FROM visits LEFT JOIN rare USING (patient_id)` was shown although only one patient has rows in `rare`. If they are two, the sum less the plain one is that patient's charges.
- **Cause.** The policy counted who loses a row in a join. An outer join loses none.
- **Fix.** If an outer join repeats any row that a cell adds up, at least 11 patients must have a match (`repeated_by` in `policy/src/branches.rs`). They are counted over all groups.
- **Test.** `no_branch_or_outer_join_brings_in_the_values_of_a_few` in `judge/tests/policy/matches.rs`. It fails without the fix.
