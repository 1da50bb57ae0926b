# W95. Under a study, a large group was left out by a count from below

**How it showed.** With suppression, `SELECT enc_type, MAX(n) FROM (daily counts) GROUP BY 1` had no row for 25 patients, four a day, of whom one came every day.
Nothing said that a row was missing. A window, a subquery or a grouped join did the same.

**Cause.** A row that sums up several patients keeps their number and one of them. That gives a lower bound on the patients behind many such rows, and a bound below
the least cell was taken for a small cell.

**Fix.** An aggregate of cells, and a window over them that reaches an end of its partition, join a copy of the cells back to their rows, and count the patients
exactly (`policy/src/members.rs`). Elsewhere the parties work out an upper bound too (`policy/src/estimates.rs`). A row is left out, or a cell masked, only if that is
below the least cell. If the least cell lies between the two bounds, the query fails, and says why.

A first fix had only the bounds, and still masked a cell between them: to fail there would have taken every running total with a small beginning from a study. Ten identifiers
in each row would give exact counts too, at ten times the rows. To join back what a row takes from other patients would list pairs, under a bound that large cells would pass.

**Test.** `judge/tests/policy/estimates.rs`. The generators in `generated.rs` now also fail on a large cell that is masked.

**Cost.** At 75 million rows, a mean of daily counts takes 9,400 gates a row. A total of charges by kind takes 220, and 680 with its share of the whole; a running total by year takes 4,200.
`provider_panels` sends twice as much. A share of a plain count needs no sort, and the analysts' queries have a geometric mean of 172. A query whose row or cell is in fact small can fail where it had the rest: a sliding total of a few cases a day, for one. No plan of self-service changes.
