# W16. A `CASE` had another name than in PostgreSQL

**How it showed.** `ORDER BY los` sorted by the input, where PostgreSQL means the `CASE ... ELSE los END`.

**Cause.** Headings followed only part of PostgreSQL's rules.

**Fix.** `bind/heading.rs` has them for casts, `CASE`, subqueries, `TRIM` and typed literals.

**Test.** `judge/tests/behaviour/front_end.slt`, against PostgreSQL. `a_cast_a_case_and_a_subquery_are_named_as_in_postgresql` in
`sql/tests/parse.rs`.
