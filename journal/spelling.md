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

Six spellings miss that ratio. The grammar marks them, and they are held to 6.

| spelling | gates a row | the cheapest |
| --- | --- | --- |
| `DENSE_RANK` by drug, at least 3, for `COUNT(DISTINCT drug_id) >= 3` | 321 | 63 |
| a correlated `MIN` of later dates, compared with the row's own, for `EXISTS` in a window | 85 | 34 |
| `MAX(CASE ...)` over a `LEFT JOIN`, for `EXISTS` | up to 50 | 26 |
| `HAVING BOOL_OR` for the cohort or for the window, or a correlated `MIN` for the index date, with another roundabout spelling | up to 1.8 times | |

## CTEs

A CTE that is copied to each use lets conditions move into it, and the logical form finds the equal folds again. But a chain in which each CTE reads
the last twice doubles at every step, and generated OMOP queries have such chains. So a CTE of 16 tables or more is bound once, as `Rel::Shared`, and
is copied after all only if the whole query then has at most 64 tables. A chain of 12 steps, or 4,096 copies, plans in under a second if scans answer it.

The disclosure policy follows each column to its table, and still works on copies. It refuses a query of more than 500.
