# B1132. `explain` advised on `ORDER BY` for a query that had none

**Cause.** An answer is also sorted for a `LIMIT`, and so that the places of its rows tell nothing. All three had one cause and one advice.

**Fix.** Each has its own.

**Test.** `no_advice_names_a_clause_that_the_query_lacks` in `plan/tests/explain.rs`.
