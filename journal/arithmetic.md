# Arithmetic on secret values

Counts are the compiled graph's, for 72 chunks of 2^20 rows
(`cargo test --release -p trefoil-operators --test values costs -- --nocapture`), and are for the whole query named.

## A number has one value

The design of the next section gave wrong answers ([W3](bugs/W3-fraction-differs-from-its-own-maximum.md) to W8): a fraction that is rounded only when it
has to be has two values, and neither is PostgreSQL's. Each repair for one use missed another. Now the tree's arithmetic is exact, and the front end writes a rounding
wherever PostgreSQL has one: `Function::Numeric` or `Function::Float`. What comes out is a secret numerator over a public power of ten or of two, as wide as the public
range needs. So sums, keys and comparisons are those of integers, and no operator knows of floats. The figures below are from before that;
[W6](bugs/W6-averages-and-quotients-stay-exact.md) has its cost.

## Doubles were fractions

**Problem.** `AVG` and `/` have to match a floating-point answer to 12 digits. A division on every row takes thousands of
gates and over a thousand rounds, and `HAVING AVG(x) > 3` on per-patient groups is a division on every row.

**Options.** Floating point under MPC (a normalising shift in every addition), or fixed point (a division at every `/`,
and an error that grows with each later product). Neither was built. We keep a numerator and a denominator, each with
a public range, and divide once, when the value is shown, summed or sorted. Comparisons multiply across.

**Two traps that came with it.**

- `CASE WHEN .. THEN charge / 12 ELSE 0 END` made two public denominators into one secret one, and its `SUM` then divided
  in every row: 3,111 gates a row and 1,170 rounds. Bringing public denominators to their least common multiple gave 233 and 76.
- A maximum has to be divided out, and 0.333333333333333333 is not 1/3. So `WHERE mean = (SELECT MAX(mean) ..)` would find no
  row. We found this by reading, not by the random tests, whose expressions never met their own aggregate. A fraction that has
  been rounded now says so, and equals whatever is within its last digit.

**Where we differ from DuckDB, on purpose.** 2 of 3,200 generated queries disagreed: `ROUND(AVG(x), 1)` of exactly 1.95 or 1.65. DuckDB
rounds the nearest float, and gives 1.9 and 1.6. PostgreSQL's mean of integers is exact, as ours is, and a half goes up. The generator now steps
off the halves. DuckDB also cuts `PERCENTILE_CONT` of a decimal to its scale, and we do not.

## Division

**Problem.** The mean of a few groups is the last thing in a query, so its rounds are all waiting. A quotient of 60 bits,
a bit at a time, would be 60 steps of 7 rounds: two seconds.

| option | rounds | |
| --- | --- | --- |
| a bit at a time | about 420 (paper) | |
| a table, then Goldschmidt's iteration | about 60, or 80 with an exact correction (paper) | without the correction the low bits depend on the sum and the count, not only on their quotient, which the result must not tell |
| **12 bits at a time: all 4,096 multiples side by side** | **46** | about 20 million gates for 5 groups |

The digit's width is chosen by price, so the same code serves a table of any size. Square roots use the same lanes.
The quotient's range matters: taking a mean apart into `SUM / COUNT` forgot that it lies within the range of its
argument, and made 67 rounds of the 46, until the planner put the range back.

On a large table the digit is one bit. There, not restoring the remainder, and 18 digits in place of 20, took
`AVG(charge / length_of_stay)` from 3,957 gates a row and 1,628 rounds to 2,367 and 1,445. It is still the dearest thing
that a query can ask of every row.

## Products

| `SUM(..) GROUP BY enc_type` | school | Booth's digits, with Winograd's trick |
| --- | --- | --- |
| 30 bits times 20 | 1,508 | 1,069 |
| 64 bits times 40 | 5,734 | 3,483 |

Booth's recoding halves the rows to add, but picking each row's bit takes two products, so alone it would save a quarter.
Because the two selectors exclude each other, one product does it. We first measured it on a square, where it lost
(`STDDEV` went from 282 to 316): the school method was already sharing `a[i] * a[j]` with `a[j] * a[i]`. Squares now have a
rule of their own (256).

## Functions of one value

A comparison with constants, a range, an `IN` list and a `LIKE` prefix are all one thing: a function given by the places
where it flips. One routine splits it on half of the bits, and shares the halves.

| `COUNT(*) WHERE` (2 gates are the tag and the count) | gates | products |
| --- | --- | --- |
| `dx_group = 3` | 11 | 11 |
| `dx_group IN (5, 11, 40)` | 16 | 18 |
| `dx_code LIKE 'E04%'` | 25 | 25 |
| three such prefixes | 30 | 31 |
| 1,000 codes of 7 bytes (one at a time: about 36,000 on paper) | 501 | 1,457 |
| a list of 1,000 numbers of 20 bits | 252 | 765 |

Any other expression of one value with few possibilities becomes a table. We did not write a second, plaintext evaluator to
fill it in: the expression's own circuit is built on public wires, a row for each possibility, and the planner reads the
result. So there is one meaning of each operator, and the tests' evaluator stays independent of it.

Text is UTF-8, and that has a price: `substring(dx_code, 1, 3) = 'E04'` takes 49 gates where the prefix takes 25, and
three characters may be all 7 bytes, so grouping by them needs a sort.

## The order of a result

The rows of a small `GROUP BY` lie at public places, one for each possible key. If the keys are shown, a row's place tells
nothing that the row does not, so the parties only zero the empty rows, and the client sorts. That saves the rounds that
ranking takes (17 for 530 rows). With a `LIMIT`, or a key that is not shown, the rows are ranked, and ties go by everything that is shown.
