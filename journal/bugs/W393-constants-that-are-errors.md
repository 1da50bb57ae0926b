# W393: a few odd constants were errors where PostgreSQL answers

**How it showed.** Since the checks of [W200](W200-what-postgresql-rejects-was-answered.md). Each was an error, never another answer: `CASE WHEN false THEN 2147483647 + 1 END`, or that sum in an unused CTE;
`1 / CASE WHEN n > 0 THEN 0 ELSE 0 END`, though no row reaches it; `k + '70000'`, where `USING` has merged a `smallint` with an `integer`; and `a::date` of a union of bare NULLs.

**Cause.** A constant was checked before dead branches were dropped, or after more simplifying than PostgreSQL does. The merged column stayed a `smallint`. A union forgot that its column is NULL.

**Fix.** The merged column is an `integer`, and the union remembers. Any other text that is cast to a date is refused by name.

Failing constants were looked for in the written tree and in the normal form, and overflows while typing. None of the three showed what PostgreSQL works out. One mechanism has replaced them (`sql/src/convert/folding.rs`):

- A call is noted while it is typed, if its operands are constants and it is none that PostgreSQL leaves for later, such as `TO_DATE` or `CONCAT`.
- It is noted with the constant conditions before it: of `CASE`, `COALESCE`, `AND`, `OR` and `WHERE`, also around a subquery. A circuit works out those such as `LN(1.0) <> 0`.
- In an output, an aggregate or a window function, it waits with that column, and counts wherever the column is read.

**Test.** `judge/tests/behaviour/unreached.slt` and `misread.slt`, against PostgreSQL. Of some 1,500 generated queries with such constants in branches and subqueries, each fails or not as in PostgreSQL.

**Cost.** None.
