# PostgreSQL's answers

**Problem.** `COUNT(*) / SUM(COUNT(*)) OVER ()` was 0, `CEIL(EXTRACT(MONTH FROM d) / 3)` made five quarters, and a `LIMIT` over a sorted CTE took
any rows. All had exit 0, and thousands of random queries had passed. DuckDB was the judge, and with `integer_division` it shares the first two
faults. The generator never read a sorted subquery.

## The judge is PostgreSQL

Each test program starts one server, as `nobody` if it runs as root, and each judge has a database in it. A shell script owns the server and
waits on a pipe, so the server stops and its folder goes even if the test is killed. The `.slt` files held rows that were once copied
from PostgreSQL; now it runs them each time, and an error of ours must be its error too, or a refusal by name.

The change of judge alone found that the console's cohort builder wrote a `UNION` that PostgreSQL rejects. Fifteen of the 119 hand-written queries use
DuckDB's spellings, and now carry their meaning in a comment.

At 39740d1, `judge random --count 7000` and `judge random --class general --count 3000` gave PostgreSQL's answer 10,000 times, with none refused and none
that PostgreSQL could not answer. Three in ten have no rows. The same seeds had first found what the last section lists.

## A number's type is kept apart from how it is held

| option | |
| --- | --- |
| make `EXTRACT` and sums of counts decimals in the tree | Not built. The rules for dates, bands and windows match on integers, and each would have had to look through a cast. |
| **keep SQL's type beside the expression while binding** | The tree is unchanged until something divides, rounds or is written as text. |

Of 157 cohort queries, 156 cost the same gates as before. The other groups by `(EXTRACT(YEAR ...) - birth_year) / 10 * 10`, which in PostgreSQL is the
age and not its decade. It went from 200 gates a row to 4,835, because a fraction as a key sorts, and then to 482, once `x / 10 * 10` was read as `x`.

## Whose last digit?

PostgreSQL rounds a `numeric` quotient at about its 16th digit, so `FLOOR(SUM(1.0 / n))` can be 39 or 40 where the exact sum is 40. We kept exact
fractions, and rounded at the 18th digit when they had to be summed: a third answer.

| option | equals PostgreSQL | `HAVING SUM(days / 30.0) >= 3` | `SUM(days / 30.0)`, shown |
| --- | --- | --- | --- |
| always exact | only by luck | 29 gates a row | 3.4 |
| always round as it does | yes | 431 | about 386 |
| **round as it does where that can be seen** | yes | 431 | 3.4 |

A quotient that does not end is never on a boundary by itself, so `FLOOR(x / 365.25)` stays exact. It must be summed or multiplied first, and then compared
or cut (`convert/quotients.rs`). None of the 157 queries does that. The same circuit gives a quotient's text, which OHDSI's Achilles asks for.

We stopped short in three places, which docs/sql.md states. A sum that goes into `ROUND` stays exact, because person-years are written so, and would cost a hundred times
as much for the sake of a tie. So does an average. And floats are exact: PostgreSQL's own sums of floats depend on the order of its rows.

## Logarithms and exponentials

A bit at a time (CORDIC) is some 60 dependent additions, which by estimate is 500 rounds; it was not built. Three table steps of 8 bits and a series of two terms
take 108 rounds for `LN` and 100 for `EXP`, at 72 bits after the point. For each stored row, `AVG(LN(charge))` is 4,100 gates, and 300 for a column of 10 bits, which
is one table. Most calls are on a few cells, where only rounds count.

Analysts put `FLOOR` around these, so what is whole must come out whole. `LN(2^k)` is exactly `k` times `LN(2)`; an exponential is rounded to 58 bits, as a float
would be; and `LOG` is rounded to 17 digits. `POWER(2, n)` is a table. `CORR` and its kin are formulas of exact sums, so no planner knows of them.

## Order is a property, not a node

DataFusion dropped a subquery's `ORDER BY`. Turning that off was not enough: the converter kept a sort only while it stayed on top, so a `WHERE` lost it
again. Now each relation carries the order in which PostgreSQL would hand on its rows, and a sort is made only for a `LIMIT`, a window or the answer.

## Wrong guesses

- That the generator would find the rest. Of 90 queries written by hand to be awkward, it could not have made these: `-2 ^ 2` is 4; `USING` gives its column the type
  that both sides share; and `GROUP BY AGE(a, b)` grouped by whole months, as it always had. They are now refused.
- That `DISTINCT ON (p)` keeps the order of a subquery sorted by `p DESC`. PostgreSQL sorts again, unstably, and three "failures" in 1,000 were the generator's.
- That PostgreSQL is always right. It leaves a constant key of a `CUBE` out of `ORDER BY`, even in the rows where it is NULL (2 of 3,000 general queries). The generator
  now sorts such a query from outside.
- That new functions could not hurt the planner. `MIN(EXP(x))` over a window of months made a rule apply to its own output until the stack overflowed. Any
  argument that can raise an error would have, but the generator had few.
- That Arrow reads intervals as PostgreSQL does. It cuts `'0.3 years'` to 3 months, where PostgreSQL rounds to 4.
