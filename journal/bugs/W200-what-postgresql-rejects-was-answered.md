# W200 (open in part): what PostgreSQL rejects was answered

**How it showed.** `'1.5'::int` was 2, `n / '2.0'` a fraction, and `COUNT(DISTINCT *)` 1. `INTERVAL '1' WEEK AS x`, `DATE '0000-01-01'`, `date + bigint`, `1 || 2`, `ORDER BY 'name'` and
`70000::smallint` had answers too. Of 10,586 queries that put every type into every operator, and odd texts into every type, 799 were such.

**Cause.** A quoted literal was read as any number, by the reader of uploads. Whatever was held as an integer passed for an `integer`. And the parser serves many dialects.

**Fix.** A literal is read as the type that it meets, which among several is the widest, and is an error where PostgreSQL cannot choose. A call checks its operands' types in SQL. A constant must fit its cast.

**Still open.** About 200 of those queries are still answered, with what they plainly mean. docs/sql.md lists their kinds under "Fewer errors". `workload/` needs DuckDB's spellings. A check for overflow would let any sum of two columns fail on one row, which self-service must refuse.
The proxy now refuses ill-typed queries of the catalog and parameters whose places PostgreSQL calls inconsistent, but for the few that [C303](C303-proxy-answered-what-postgresql-rejects.md) lists.

**Test.** `judge/tests/behaviour/rejected.slt`, against PostgreSQL.

**Test of the rest.** `known_issue_some_queries_that_postgresql_rejects_are_answered`, in `judge/tests/behaviour.rs`.

**Cost.** Those errors. `day - ROW_NUMBER() OVER (...)` and `MAKE_DATE(EXTRACT(YEAR FROM day), 1, 1)` now need a cast to `int`, as in PostgreSQL.
