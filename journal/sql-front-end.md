# The SQL front end

## DataFusion's planner, behind a respelling pass

**Problem.** The plan was to hand the text to DataFusion 56.1's `SqlToRel` and convert its logical plan. We expected trouble only with
types. Reading its source raised doubts about names, so we planned 13 small queries with it and read the plans.

| query | what `SqlToRel` makes of it |
| --- | --- |
| `... FROM p WHERE k IN (SELECT k FROM a JOIN b USING (k))` | the inner `k` is the **outer** row's, so the test is always true |
| `SELECT k FROM a FULL JOIN b USING (k)`, and `RIGHT JOIN` | `a.k`, NULL for rows that only `b` has |
| `SELECT * FROM z LEFT JOIN b USING (k)` | `b.k`, because "b" sorts before "z" |
| `SELECT CAST(v AS int) x, v y, COUNT(k) ... GROUP BY 1, 2` | `x` is `v`: the cast is lost |
| `a EXCEPT ALL b` | an anti join, which ignores how many copies there are |
| `SELECT -v AS v ... ORDER BY v + 1` | orders by the output's `v`; PostgreSQL means the input's |
| two `COUNT(k) FILTER (WHERE EXISTS ...)`; `SUM(v)` beside `SUM(CAST(v AS int))`; `COUNT(k)` twice; `FETCH FIRST` | refused |

Most have one of two causes: an ambiguous name falls through to the enclosing query, and columns are named by printing their
expressions, which leaves out casts and subqueries. All these queries are now in `crates/judge/tests/behaviour/`.

**Options.**

1. Bind the parser's syntax tree ourselves, and drop the planner. By estimate no more code than the conversion, exact places for all
   errors, and without the planner's dependencies (about 190 crates in all, and 74 s of build). Not built: we would then own grouping rules
   and window extraction, where a well-kept library exists.
2. Patch each case through DataFusion's hooks. They do not reach `*`, nor the fall-through to outer names.
3. **Chosen:** rewrite the syntax tree into a dialect in which neither cause can arise. Every column is qualified, with its query level in
   the qualifier; `*` and `USING` are written out; every operator, cast and subquery is a function call. DataFusion is told no types at
   all, and PostgreSQL's are applied in one place afterwards. The same pass is the list of what is supported, so refusals have places.

The price is that we resolve column names ourselves, and that a type error marks the columns of its expression and not the operator.
The 13 workload queries take 0.4 to 1.9 ms each to reach normal form, and the 22 of TPC-H 1.0 to 3.2 ms, on a busy machine.

**What we got wrong.** `GROUP BY a, a` keeps two keys but makes one column, which shifted our columns by one and gave wrong answers in 4 of
the first 1,000 generated queries. Repeated keys are now dropped first, and an assertion compares the widths at every node.

Five of DataFusion's crates are linked but never run, so they are built without optimisation.

## Our own decorrelation

DataFusion's optimiser was not tried. We wanted a group join for aggregates that are correlated by a date window, and mark joins that are
never NULL, and both need nodes of our own.

- Conditions on outer columns are lifted into the join where possible, since the timeline's rules match on joins. The general method
  (Neumann and Kemper) is only the fallback: it copies the outer query and pairs rows.
- `NOT IN` is up to three joins: a match, a NULL on the right, any row at all. Each asks about one side, so none needs `OR` in its
  condition, and those for columns that cannot be NULL are never made.
- `ORDER BY date DESC LIMIT 1` under an inequality is split into "the best date" and "the first row with it". This avoids listing pairs. We
  expected the timeline to scan it at once, but the second step sorted, at 4,470 gates a row, until it got a rule of its own (77).

## Public rows

A join to a code list would sort the whole timeline, at some thousands of gates a row. Done while planning, a list of 1,000 random drug
codes costs 142, and three age bands from a table 17. A join becomes a `CASE` only if no row can match twice; ranges and prefixes are
checked pair by pair for that. A pattern from a public column is a `CASE` over that column's values, so the tree needs no secret patterns.
