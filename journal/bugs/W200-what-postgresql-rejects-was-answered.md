# W200 (open in part): what PostgreSQL rejects was answered

**How it showed.** `'1.5'::int` was 2, `n / '2.0'` a fraction, and `COUNT(DISTINCT *)` 1. `INTERVAL '1' WEEK AS x`, `DATE '0000-01-01'`, `date + bigint`, `1 || 2`, `ORDER BY 'name'` and
`70000::smallint` had answers too. Of 10,586 queries that put every type into every operator, and odd texts into every type, 799 were such.

**Cause.** A quoted literal was read as any number, by the reader of uploads. Whatever was held as an integer passed for an `integer`. And the parser serves many dialects.

**Fix.** A literal is read as the type that it meets, which among several is the widest, and is an error where PostgreSQL cannot choose. A call checks its operands' types in SQL. A constant must fit its cast.

A bare NULL follows the rules of a quoted literal, and is a text once it has left its `SELECT`. `smallint` is a type of its own. Arithmetic on constants must fit its type. A CTE or a window that nothing uses
is typed. And `1 / 0`, `LN(0)` and their like fail at planning (`sql/src/failing_constants.rs`). Of 6,178 new probes of types and syntax, that left 18 for 153.

Then some 200,000 queries were tried that are a few words away from a valid one. Now rejected: a reserved word for a name, a keyword for an alias with no `AS` (`sql/src/bind/keywords.rs`),
a name in the wrong schema, `x!=-1`, `INT 1`, and half a `FILTER` or `FETCH` (`sql/src/tokens.rs`); see also [W560](W560-end-cut-a-query-short.md). Every unused CTE is typed, also one that reads an outer column.
A constant such as `1 / LN(1.0)` is worked out by a circuit while planning. A quoted literal in a list must suit each column. An unused window with a key that can fail, and an ambiguous `xmin`, are refused.

The last slips that were known are rejected too: `NUMERIC(9, +1)`, `INTERVAL DAY '2 days'`, and tests that do not chain, such as `a IS DISTINCT FROM b NOTNULL` or `a < b = ANY (...)`.
Every pair of 23 tests and of 10 operators was compared, which found [W3450](W3450-concatenation-after-a-match.md). Only PostgreSQL's own grammar could show that no slip is left.
A second `WITH`, as in `WITH a AS (...) (WITH b AS (...) ...)`, is taken on purpose: the proxy writes its views so.

Failing constants are now noted while they are typed ([W393](W393-constants-that-are-errors.md)). So `NULL + 1 / 0` fails.

**No bug.** DuckDB's spellings, which `workload/` needs, and a `FULL JOIN` on any condition. docs/sql.md has listed both as supported since before `8b0ad91`.

**Still open.** These get the answers that they plainly mean.

- *A failing constant that no row reaches*, where it is in doubt whether PostgreSQL works it out: `1 / k` of `SELECT 0 AS k`, or `false AND n IN (SELECT 1 / 0)`.
  Following such columns was tried, and failed queries that PostgreSQL answers ([B3561](B3561-a-guarded-quotient-failed.md)).
  The reverse is left where PostgreSQL drops a whole subquery by another rule than that of [B3731](B3731-a-constant-failed-under-a-false-where.md), as it does the unread side of a left join on a unique key. There the constant fails only here.
- *Overflow in a row.* docs/sql.md at `8b0ad91` says that arithmetic and casts do not overflow a type, and they still do not. A check was built around each integer operation and cast, and taken out again.
  Known to the planner and the policy as a term that can fail, it left 23 of the analysts' 26 queries in self-service: `2024 - birth_year < 18` was refused. Known only to the circuit, where the public ranges
  drop most checks, it left 25: `ABS(a - b) <= 30` lost its scan. Ranges in the front end might save those, and were not tried. They could not help on an `INTEGER` with no `CHECK`. There one row can make
  `2024 - year` fail, so self-service must either refuse that ([S10](S10-one-row-raised-an-error.md)) or answer it.

The proxy now refuses ill-typed queries of the catalog and parameters whose places PostgreSQL calls inconsistent ([C303](C303-proxy-answered-what-postgresql-rejects.md)).

**Test.** `judge/tests/behaviour/rejected.slt`, `slips.slt` and `unreached.slt`, against PostgreSQL.

**Test of the rest.** `known_issue_an_overflow_in_a_row_gets_its_exact_answer` and `known_issue_a_quotient_of_a_constant_column_waits_for_a_row`, in `judge/tests/behaviour.rs`.

**Cost.** Those errors. `day - ROW_NUMBER() OVER (...)` and `MAKE_DATE(EXTRACT(YEAR FROM day), 1, 1)` now need a cast to `int`, as in PostgreSQL. So does a bare `NULL` in a subquery that is then
used as a number or a date. A column named by a reserved word needs double quotes. What we take for an error of types in an unused CTE is one; see also [W393](W393-constants-that-are-errors.md).
