# S203. In self-service, `NOT EXISTS` could leave out a few patients unchecked

**How it showed.** `COUNT(*) ... WHERE NOT EXISTS (one patient's rows) OR race IS NULL` gave all but one. So did `NOT EXISTS` of a `UNION ALL`.

**Cause.** Those whom a filter picks were counted only for an anti join, and these become mark joins.

**Fix.** They are counted for a mark join too, if a filter reads its mark other than as a term of its own (`policy/src/complements.rs`).

**Test.** `not_exists_leaves_out_a_few_wherever_it_stands_in_a_filter` in `judge/tests/policy/self_service.rs`.

**Cost.** One more count of patients for each such subquery.
