# Judging answers

**Problem.** The planners choose among many rules by shape and by size, and a wrong rule gives a plausible number.

**What we do.** A generator writes queries with exactly one right answer; they run on plain bits through the real compiler and decoder, and
DuckDB answers the same on the same rows. The generator records its choices, so a failure is shrunk by making simpler ones, and then by
dropping rows. On a mismatch DuckDB is asked again with its optimiser off.

- **One right answer** is the hard part. Rows that tie in a window's order keep only the columns that they tie on. A `LIMIT` orders by every
  column. Floating-point values are shown but never compared: `ROUND(AVG(x), 2)` of 0.05 and 1000.00 is 500.03 here and in exact
  arithmetic, and 500.02 in DuckDB.
- **Small data hides the rules for large data.** With 80 rows every join would compare all pairs. Two data sets in three turn that off, and
  chunks are as short as 8 rows. `--scale 30` meets other choices of cost; `--padding` those for chunks of full length. No run meets those made at 75 million rows.
- **The front end was judged alone first**, by printing its tree back as SQL for DuckDB: 4 failures in 1,000 general queries, all one bug
  (journal/sql-front-end.md), and then none in 3,000 cohort queries. That printer was not kept, since the whole engine now runs.
- **The expected rows in the `.slt` files come from PostgreSQL 15**, not from us. One case had to be reworded: PostgreSQL itself misorders
  `WHERE k = 1 GROUP BY GROUPING SETS ((k), (w)) ORDER BY k`.

| run | queries | wrong or refused | sort to join | more sort to group |
| --- | --- | --- | --- | --- |
| cohort, before there were scan rules | 300 | 1 | | |
| general, the same | 1,500 | 20 | | |
| cohort, with scan rules, in two runs | 4,500 | 0 | 664 | 501 |
| cohort, with the later rules for tie-breakers and months | 2,400 | 0 | 332 | 266 |
| aimed at those rules by a script that was not kept, each on 3 data sets | 485 | 0 | | |
| cohort, 30 times the rows | 600 | 0 | 137 | 44 |
| cohort, 20 times the rows, padded to 1.2 million | 200 | 0 | 47 | 10 |
| general, with scan rules | 1,000 | 0 | 271 | 178 |
| cohort, on a real network with hostile data | 30 | 0 | 2 | 5 |
| cohort, on a real network with 30,000 encounters | 24 | 0 | | |
| damaged queries (crashes; most are refused early) | 24,000 | 0 | | |

The 21 failures were one panic: `MIN` over a side that is known to be empty lost its high wires. About 15% of generated cohort queries
still sort to join. Among the shortest of those, most have a window on `death_date`, which is not the date that orders the timeline.

**Weak points.** A third of the generated queries have no rows. Queries are only on Tidewater's schema (TPC-H covers another). Errors
that depend on data are tested by hand only, in `errors.slt`.
