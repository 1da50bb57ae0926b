# B3781 (open). A failing constant in a `UNION ALL` is raised under a false `WHERE`

- **Found by** a model's test of the fix of B3731.
- **How it shows.** `1 / 0` in one branch, beside a `SMALLINT` in the other, gives an error where PostgreSQL answers.
- **Cause.** Every `UNION ALL` counts as planned before the `WHERE`. PostgreSQL probably does that only if the branches have the same types. That was not tested, and no fix was tried.
- **Test.** `known_issue_a_constant_of_a_union_all_fails_under_a_false_where`.
