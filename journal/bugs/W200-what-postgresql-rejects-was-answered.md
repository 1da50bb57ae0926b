# W200 (open in part): what PostgreSQL rejects was answered

**How it showed.** `'1.5'::int` was 2, `n / '2.0'` a fraction, and `COUNT(DISTINCT *)` 1. `INTERVAL '1' WEEK AS x`, `DATE '0000-01-01'`, `date + bigint`, `1 || 2`, `ORDER BY 'name'` and
`70000::smallint` had answers too. Of 10,586 queries that put every type into every operator, and odd texts into every type, 799 were such.

**Cause.** A quoted literal was read as any number, by the reader of uploads. Whatever was held as an integer passed for an `integer`. And the parser serves many dialects.

**Fix.** A literal is read as the type that it meets, which among several is the widest, and is an error where PostgreSQL cannot choose. A call checks its operands' types in SQL. A constant must fit its cast.

A bare NULL follows the rules of a quoted literal, and is a text once it has left its `SELECT`. `smallint` is a type of its own. Arithmetic on constants must fit its type. A CTE or a window that nothing uses
is typed. And `1 / 0`, `LN(0)` and their like fail at planning (`sql/src/failing_constants.rs`). Of 6,178 new probes of types and syntax, that left 18 for 153.

**No bug.** DuckDB's spellings, which `workload/` needs, and a `FULL JOIN` on any condition. docs/sql.md has listed both as supported since before `8b0ad91`.

**Still open.** Each gets the answer that it plainly means.

- *Overflow in a row.* docs/sql.md at `8b0ad91` says that arithmetic and casts do not overflow a type, and they still do not. A check was built around each integer operation and cast, and taken out again.
  Known to the planner and the policy as a term that can fail, it left 23 of the analysts' 26 queries in self-service: `2024 - birth_year < 18` was refused. Known only to the circuit, where the public ranges
  drop most checks, it left 25: `ABS(a - b) <= 30` lost its scan. Ranges in the front end might save those, and were not tried. They could not help on an `INTEGER` with no `CHECK`. There one row can make
  `2024 - year` fail, so self-service must either refuse that ([S10](S10-one-row-raised-an-error.md)) or answer it.
- *Slips of syntax,* such as `SELECT n year`, `x!=-1` or `public.abs(x)`. The parser takes more than PostgreSQL's, in places that only PostgreSQL's own grammar would list.
- A type error in an unused CTE that reads an outer column, which DataFusion drops; and a constant that fails only once the circuit has worked it out, such as `1 / LN(1.0)`, if no row reaches it.
- A row's error in the key of a window that nothing uses; `xmin` beside both a stored table and a column of that name; and `'5.7' IN (x, 1, 2)`, which PostgreSQL reads as an integer for the two constants.

The proxy now refuses ill-typed queries of the catalog and parameters whose places PostgreSQL calls inconsistent ([C303](C303-proxy-answered-what-postgresql-rejects.md)).

**Test.** `judge/tests/behaviour/rejected.slt`, against PostgreSQL.

**Test of the rest.** `known_issue_some_queries_that_postgresql_rejects_are_answered`, in `judge/tests/behaviour.rs`.

**Cost.** Those errors. `day - ROW_NUMBER() OVER (...)` and `MAKE_DATE(EXTRACT(YEAR FROM day), 1, 1)` now need a cast to `int`, as in PostgreSQL. So does a bare `NULL` in a subquery that is then
used as a number or a date. A constant that overflows is an error even where PostgreSQL never works it out, and so is what we take for an error of types in an unused CTE.
