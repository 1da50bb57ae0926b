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

## A second pass

More queries written by hand found these. The nine of the workload did not change, and we found no cheap cut in them.

| shape | rule | gates a row, before | after |
| --- | --- | --- | --- |
| `LEAD(admit_date)`, ties broken by three more columns | one row of each day looks further; the others see their own date | 25,272 | 650 |
| `LAG(enc_type) .. ORDER BY admit_date, enc_type` | a class for each value of the tie-breaker | 13,608 | 232 |
| the same for a switch between two drugs | | 4,771 | 274 |
| `ROW_NUMBER() = 2` with a tie-breaker | take out the first row, and look again | 13,665 | 103 |
| a stay within 30 days of a discharge | buckets as wide as the window, in classes | 20,266 | 1,219 |
| `GROUP BY patient, a.date HAVING COUNT(*) >= 3` over a self-join | the terms of a capped sum are capped too | 4,086 | 491 |
| the same with `COUNT(DISTINCT b.date)` | | 3,574 | 503 |
| a fill within six months either side | so many months are one of a few numbers of days | 17,750 | 586 |
| three visits within `INTERVAL '1' YEAR` | the same | 45,510 | 622 |
| two rows in the same month | the months of a key are segments | 17,280 | 128 |
| two rows in the same year | the same, on a stored plane | 967 | 26 |
| `AVG(m.start_date - e.admit_date)` over pairs in a window | a total of differences is a difference of totals | 30,513 | 8,956 |

- **The window after discharge** had been put at 7,400 on paper, with 128 classes of buckets of 16 days. Dividing the date by the
  window's own width is dearer than cutting off bits, but then the window always meets just two buckets, and 37 classes do.
  Nor need a bucket's number be carried, if each class's scan stops wherever its next bucket changes.
- **Going through the lengths of a month is not always best.** Tried first, it took a one-year window that begins on the row's own
  day from 258 to 300. It is now one of several ways, chosen by price. Most of what is left is the calendar itself.

## What still sorts

| shape | gates a row |
| --- | --- |
| `p.death_date BETWEEN e.admit_date AND e.admit_date + 30` on raw `patients` | 4,429 |
| `LAG(start_date + days_supply) .. ORDER BY start_date, days_supply`: a tie-breaker of many values, and more than the date is moved | 4,709 |
| fills that lie within a week of any discharge: the secret offset is the source's | 17,163 |
| an equality of wide columns, such as `encounter_id` | 28,785 |

The first is cheap once the query takes `MIN(death_date)` for each patient (115 gates a row). We could have made it cheap as written
by assuming at most two different dates for a patient, and raising an error otherwise. We did not: with 18 hospitals that
error would come on real data. The second has the same cause: nothing bounds the rows of one day, so putting them in order is a sort.
