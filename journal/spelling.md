# One meaning, one cost

Analysts say the same thing in many ways, and the planner's rules knew some of them. A `DISTINCT` before a `LEFT JOIN` took a count from 43 gates
a row to 5,278. "One inpatient or two outpatient visits", written as a `UNION`, took 6,838, and now takes 144.

## Where spellings meet

One canonical tree for each meaning would have to decide the equivalence of queries. Instead, spellings meet at the first of three places that can tell:

| place | what it removes |
| --- | --- |
| `sql/src/normalize/rules` | a `DISTINCT` under an aggregate that ignores duplicates; a window that is a `GROUP BY`; a sum of sums |
| `timeline/logical` | duplicates that cannot matter; conditions that others imply; `MAX(x) >= c` and `BOOL_OR`, which become `EXISTS` |
| the sets of values that a condition allows | `LEFT`, `SUBSTRING`, `LIKE`, `DATE_TRUNC` and added months, which all become ranges of the stored column |

## The test

`judge/tests/spellings/grammar.txt` lists the spellings of each meaning, and meanings nest. The test compiles every query that departs from the first
spelling in one place, and twelve at random for each question. None may cost more than 1.5 times the cheapest, and each is compared with PostgreSQL on hostile data.

Six spellings once missed that ratio. Each was a general gap:

| spelling | gates a row | the rule |
| --- | --- | --- |
| `DENSE_RANK` by drug, at least 3 | 321 to 63 | some row has a dense rank of `n` just if there are `n` values |
| a correlated `MIN` of later dates, compared with the row's own | 85 to 34 | a bound on the nearest date is a window of days |
| `MAX(CASE ...)` over a `LEFT JOIN` | 42 to 27 | the matched and the unmatched rows are all rows; a flag that needs a match need not ask for one |
| `HAVING BOOL_OR` | 1.8 times | `true OR x` was not folded once a conjunct was known |
| a correlated `MIN` for the index date, after a `UNION` | 113 to 88 | one `EXISTS` implies another whatever its row is called, and so does an `OR` of such |
| a join back to the index visit, and on to a fill | 73 to 49 | a date that equals the index date is replaced by it in the other conditions |

## CTEs

A CTE that is copied to each use lets conditions move into it, and the logical form finds the equal folds again. But a chain in which each CTE reads
the last twice doubles at every step, and generated OMOP queries have such chains. So a CTE of 16 tables or more is bound once, as `Rel::Shared`, and
is copied after all only if the whole query then has at most 64 tables. A chain of 12 steps, or 4,096 copies, plans in under a second if scans answer it.

The disclosure policy follows each column to its table, and still works on copies. It refuses a query of more than 500.
