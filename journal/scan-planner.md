# Planning for scans: a normal form, and rules that fire when a value is wanted

## The problem

A join on the patient has to become scans, however it was spelled, with no key taken to be unique. The queries
that matter are ones we have not seen, and the price of a missing rule is steep: the dearest shapes below cost
20,000 to 150,000 gates a row by sorting, against about 100 by scans.

All figures are the compiled graph's own counts for 6 million patients rows, 60 million encounters and 9 million
medications (`cargo run --release -p trefoil-plan --example costs`). Rounds leave out proofs.

## Options

1. **Lower the tree bottom-up, and track properties of each table** (which column is the key, which is the row's own
   date, where a patient's total sits). Not built. A per-patient total would have to be made before anyone knows where it
   is wanted, so at every row, which is two scans where one does. And the order of joins would be the analyst's.
2. **Rewrite the tree into semi-joins and group-joins first**, as the sorting path does. Not built for scans. The right
   root depends on what a scan can do with each condition, which such a rewrite cannot see.
3. **A normal form in which everything is a column.** A row variable ranges over one patient's rows. An inner join only
   puts variables side by side. A subquery, a grouped table and a window function are columns defined by folds. Nothing
   is built until some value is asked for at some rows.

We took the third. The properties of option 1 need no tracking in it: after substitution the key *is* the key column, and
a date window *is* a linear inequality in two date columns.

## What came with it

- **A table with one row for each patient is not a table.** It is a set of columns that depend on no row, plus a condition
  for having one. So `LEFT JOIN`, `FULL JOIN`, `HAVING` and `IN` over such tables take no rules of their own.
- **`MIN(date)` is a pick**: a new variable for the first matching row, not a comparison. `ROW_NUMBER() = 1` is the same pick.
- **Choices are made by building.** Equal gates are shared and dead ones vanish, so a rule builds each candidate and keeps
  the one with the lowest counted price. There is no cost model to drift from the circuits.
- **Comparisons are sharpened.** `COUNT(*) >= 4` scans 3 bits and not 26: 22 gates a row for the whole query.

## Breadth

`crates/judge/tests/scans/` holds about 70 queries that we wrote as an epidemiologist would, before looking at what the
planner did with them. All gave DuckDB's answer at the first try, but some were dear. Each line is a rule that came of that:

| shape | rule | gates a row, before | after |
| --- | --- | --- | --- |
| episodes: group by a running count | equal counts lie together | 39,747 | 609 |
| `COUNT(DISTINCT dx_code) > 1` for each patient | two neighbours differ | 49,459 | 199 |
| `COUNT(DISTINCT drug_id) >= 5` | five maxima, each below the last | 2,991 (11,106 products) | 963 |
| group by `LEAST(count, 10)` | the count stops at 10 | 34,651 | 54 |
| group by a band of age at each event | a share for each band, then a scan for each year | 60,709 | 1,085 |
| first fill of each of three drugs | the earliest row stands for its group | 348 | 162 |
| `SUM(days_supply) >= 292` | the sum stops too | 327 | 189 |
| group by a patient's exact number of rows | below 512 a count by groups; few patients can have more, and only they are sorted | 25,346 | 817 |
| a column of the last encounter before each fill | that encounter looks at its own day, and passes it on | 4,470 | 129 |
| an encounter during a fill | the target's own day apart; a better maximum | 361 | 186 |

## What went wrong

- **Going through a domain's values has no natural end.** `GROUP BY dx_group, drug_id` over a join became 530 cases: 855,000
  gates a row, and 316 s to compile. Now two cases are built, and the rule gives up if all would cost more than a sort.
- **We dropped the first row of the key as a root whenever a pick was read**, to plan faster. A query with a sum went from
  189 to 299 gates a row, since a sum reaches a row in the middle only from both sides. The choice is back for sums.
- **Moving conditions out of folds moved guards away from quotients.** `COUNT(a) / COUNT(*)` is 0/0 for a patient with no
  rows. What can fail now stays behind the conditions on its key.
- Random queries found one wrong answer: a sum of a constant that is always NULL came out as the count of rows, because a
  test for "already zero under NULL" took the NULL wire for a bit of the value.

## What still sorts

| shape | gates a row | rounds |
| --- | --- | --- |
| a window around a date that is not the row's own, with many on both sides: `p.death_date BETWEEN e.admit_date AND e.admit_date + 30` on raw `patients` | 4,429 | 2,950 |
| `LAG` whose ties are broken by a column that is also read | 4,771 | 2,983 |
| a window after discharge, `admit_date + length_of_stay + 1` to `+ 30` | 20,499 | 5,380 |
| `COUNT(DISTINCT b.date)` for each `(patient, a.date)` of a join | 150,193 | 17,319 |

The first is cheap once the query takes `MIN(death_date)` for each patient (115 gates a row). We could have made it cheap as written
by assuming at most two different dates for a patient, and raising an error otherwise. We did not: with 18 hospitals that
error would come on real data. The second could carry the first and last source of each of 128 classes of buckets, and pick one
by the length of stay: about 7,400 products a row on paper, which seemed too small a gain for the code.
