# Joins that sort: what is listed, and what is only summed

## The problem

Whatever the timeline cannot scan must still be answered exactly, with every size hidden and no key taken to be
unique. The textbook join, "concatenate, sort, copy the unique side along", is then never allowed as it stands:
even TPC-H's `orders` may hold a key twice. And listing all pairs needs a bound that the data can pass.

Figures are gates counted from compiled plans, for each stored row (75 million for Tidewater), or gigabytes
from each party. They do not depend on the machine.

## What we built

**Sort each side alone, then merge.** One sort of both sides would move every row at the width of the wider. Apart,
each side pays for its own columns, and a side that is in order already pays nothing: one out of a `GROUP BY`, an
earlier join, or the timeline. An order is remembered by the *wires* of its columns. So it outlives filters,
projections and `date + 30` with no bookkeeping, and is lost exactly when rows move.

**Rows that are filtered out stay in place.** We first meant to sort them last, with one more key bit. That would
have destroyed every known order at each filter. They now take the key of the last valid row, by one scan.

**Fold before listing.** Under an aggregate, a table that hangs on to one other becomes counts and partial sums
in that one (Yannakakis, 1981). All of it runs on one primitive: merge, and keep running totals of one side. A
window with two ends is the difference of two totals. `EXISTS` with two comparisons sorts by one, and keeps the
running least or greatest of the other, which covers date windows, overlapping intervals, and Q21's `<>`.

**List pairs by rank.** The same primitive gives each row the first rank and the number of its matches. The row is
repeated that often, and the copies are sorted to their ranks. Krastnikov et al. (VLDB 2020) expand both sides and
sort one into line. Ours expands one side, and leaves each left row at the head of its candidates, which outer,
anti and scalar joins need. A band narrows the ranks too, so the bound counts pairs inside a date window and not
all pairs of a patient.

## What measuring changed

| change | case | before | after |
| --- | --- | --- | --- |
| a left join is folded too, if the aggregates skip its NULL row | Q13, scale 0.1 | 5.02 GB | 0.20 GB |
| `SUM(CASE WHEN c THEN x ELSE 0 END)` is split across the join | Q14, scale 1 | 25.5 GB | 10.1 GB |
| a few rows are shown to every row, with no sort | charges above their hospital's mean | 8,357 | 1,963 |
| | `IN` the ten most frequent groups | 3,898 | 349 |
| the rank of the patient (27 bits) is sorted, not the token (64) | distinct patients by provider | 25,850 | 15,486 |
| | death within 30 days of a visit | 12,257 | 8,162 |
| a key that is in order already stays out of the sort | `GROUP BY patient_id, dx_code`, counted | 36,470 | 27,429 |
| rows that look alike become one before pairs are listed | `COUNT(*)` by sex and visit type, joined on the hospital | 20,257, and past the bound | 124 |
| blocks are sorted and folded first | `GROUP BY admit_date` | 4,911 | 3,409 |

The first was a rule that we had written and that never fired: `COUNT(x)` arrives as `COUNT(*) FILTER (WHERE x IS
NOT NULL)`, and the rule looked only at the argument. The answers were right, so only the count showed it.

A wrong guess: 2^20 pairs as the least bound looked harmless. But Q10 joins 15,000 customers of 1,600 bits each to
25 nations, and so sorted a million such rows: 26.4 GB at scale 0.1. The least bound is now in bits, not rows, and
Q10 takes 7.8 GB (with the cheaper comparator of [sorting.md](sorting.md), which came in between).

Another: looking up `AVG(charge) OVER (PARTITION BY dx_group)` among 530 counted groups took 15,895 gates a row,
and sorting and scanning 9,854. Each group's row is 80 bits wide, so the lookup sorted after all. The planner now checks.

## Against ORQ

Bytes from each party, with tamper detection on; ORQ's are without it. The goal was a fifth.

| | ORQ | Trefoil | how we know |
| --- | --- | --- | --- |
| Q1, scale 0.1 | 10.1 GB | 0.13 GB | a real network |
| Q3, scale 0.1 | 12.3 GB | 2.43 GB | a real network |
| Q21, scale 0.1 | 55.8 GB | 4.69 GB | a real network |
| Q13, scale 1 | 39.8 GB | 2.50 GB | counted |

We have no seconds to set beside ORQ's: those runs shared the machine with a load of five times its cores.

## Not built

A join along a foreign key pays a second sort, of 1.5 times its inputs, for pairs that never come. The merged table
could hold every pair in which either row is the first of its key, leaving only the rest to a much smaller bound.
On paper that saves a third of such a join. But the bound would no longer be a number of pairs that a researcher
can reason about, and many-to-many joins would fail sooner.
