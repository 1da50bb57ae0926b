# W393 (open in part): a few odd constants are errors where PostgreSQL answers

**How it showed.** Since the checks of [W200](W200-what-postgresql-rejects-was-answered.md). Each was an error, never another answer: `CASE WHEN false THEN 2147483647 + 1 END`, or that sum in an unused CTE;
`1 / CASE WHEN n > 0 THEN 0 ELSE 0 END`, though no row reaches it; `k + '70000'`, where `USING` has merged a `smallint` with an `integer`; and `a::date` of a union of bare NULLs.

**Cause.** A constant was checked before dead branches were dropped, or after more simplifying than PostgreSQL does. The merged column stayed a `smallint`. A union forgot that its column is NULL.

**Fix.** No constant is checked in an unused CTE, or in a branch of `CASE`, `COALESCE`, `AND` or `OR` that literals have decided against (`sql/src/convert/overflow.rs`). The search for failing constants simplifies
only what has a literal operand. The merged column is an `integer`, and the union remembers. Any other text that is cast to a date is refused by name.

**Test.** `judge/tests/behaviour/unreached.slt` and `misread.slt`, against PostgreSQL.

**Cost.** None.

**Still open.** The fix does not reach these.

- A constant that overflows in a subquery's output that nothing reads, in an aggregate of a dead branch, or after a false term of `WHERE`. Each is typed before it is known to be dead. A check after pruning
  would miss the constants that simplifying has dropped by then, and so answer what PostgreSQL rejects.
- That quotient by a `CASE` in a condition, which is simplified as soon as it is typed.
- A failing constant that PostgreSQL leaves until a row reaches it, as it does `TO_DATE` and `CONCAT`; or one in a subquery, behind a condition such as `LN(1.0) <> 0`. The tree shows neither the call nor the branch.

**Test of the rest.** `known_issue_some_constants_are_errors_where_postgresql_answers`, in `judge/tests/behaviour.rs`.
