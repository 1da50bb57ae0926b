# Duplicates that cannot matter, and choices between rows

## The problem

[Joins that list no pairs](no-listed-pairs.md) told each relation of a scan whether anything counts its rows. Two things still listed pairs for a reader that ignores duplicates.
The search did not pass that fact on, so a part below a union or a sort did not know it. And a fold had no rule if its value or its condition chose between two rows,
as `MIN(ABS(a.d - b.d))` does, or tied three rows together. Such a query cost 5,000 to 70,000 gates a row, where its neighbours cost 200.

Figures are AND gates for each of 75 million rows, counted by `costs --guarded`. Nothing here was timed. Named queries are in `workload/`. The others are among 200 probes
that a model wrote after it had read the planner. They show that a mechanism works, and not how often it is needed.

## The design

A goal of the search now says whether its reader ignores duplicates (`Wanted`). That goes down through projections, filters, joins and unions, and stops at anything that counts or ranks rows.

`logical/choices.rs` splits a fold at each `CASE`, `ABS`, `COALESCE`, `LEAST`, `GREATEST` or denied condition that reads several rows. In each part the choice is made, and plain comparisons are left, which
the existing rules know. So one mechanism stands for a rule for each function, and it replaced the one that there was for `LEAST`. An expression that can raise an error is not moved out of its branch.

Each row below was counted before any of these changes and after all of them. The mechanisms build on each other, and only `beyond_nearest` was counted alone.

| mechanism | probe | before | after |
| --- | --- | --- | --- |
| the goal ignores duplicates | patients by year, in a union of three kinds of dates; in a union of two joins | 4,559; 34,555 | 336; 5,094 |
| a fold for each choice | `MIN` of a `CASE`; of `ABS` of a gap; of `LEAST` of three rows | 6,939; 5,010; 31,507 | 242; 391; 560 |
| | groups by a `CASE` of two rows; an index date chosen by `GREATEST`; by `COALESCE` | 4,341; 13,720; 24,782 | 265; 282; 122 |
| a monotone function of an extreme | `MIN(FLOOR(gap / 7.0))`; the longest overlap | 11,919; 5,545 | 942; 1,343 |
| a row between two others, by an extreme | three visits in a year; no visit between two fills | 26,724; 30,781 | 153; 189 |
| and from the nearest row on (`beyond_nearest`) | a fill between two visits | 37,930; 3,753 without this rule | 213 |
| one of several tied rows is the latest | three supplies that overlap; three rows within 30 days | 8,075; 9,564 | 83; 25 |
| the nearest match, ordered by a gap | by `ABS` of the gap; within a union | 15,440; 26,366 | 592; 299 |
| a window over pairs is a fold | four windows above a join | 4,115 to 11,704 | 51 to 189 |
| each row on its side of a comparison | decimal sums; months as `year * 12 + month`; `AGE` | 18,743; 5,318; 9,455 | 365; 262; 161 |
| a filter narrows the bands of a group | single years of age from 0 to 17 | 12,033 | 1,377 |

Where the matched and the unmatched half of a left join bring the same values, the left side stands for both.
The mean of the first 150 probes fell from 7,274 to 1,539.

## The workload gains little

Five of its queries changed by more than a few gates, and none got worse. The weighted mean went from 325.8 to 322.1, and the p95 from 1,110 to 1,099.

| query | before | after |
| --- | --- | --- |
| `opioid_fracture_self_controlled` | 7,054 | 240 |
| `overlapping_supply_861_and_3335` | 3,360 | 210 |
| `psychiatric_follow_up_week` | 4,586 | 1,502 |
| `first_left_join` | 307 | 161 |
| `uti_in_diabetics_on_each_drug` | 33 | 28 |

With the caps, the cheaper moves and the shorter sorts that were built beside it, the mean is 224.6 and the p95 770.

So these rules remove cliffs that are rare among the authors seen so far. They do not move the p95, whose causes are at the end of this page.

## The property

`judge/tests/duplicates.rs` plans queries at full size, open and under the policy, and fails if one lists pairs. It takes 100 that are generated and the 43 of `scans/duplicates.sql`.
The generated ones want the values of one row at a time. The property does not hold for every query that ignores duplicates: see what is left.
Ten new shapes of the judge have each rule and its near misses, and `judge random --shape NAME` runs one.

Of 300 new seeds in each of the six classes, and 1,040 of the new shapes with errors, masks or padding, none gave a wrong answer. Two raised an error on a row that is then dropped, where PostgreSQL answers,
which is [W14](bugs/W14-errors-from-rows-that-are-not-taken.md). Seed 43600183 of `failing` fails without these rules too. Seed 43616021 of `three tied rows` sorts, and at full size costs the same with and without them.
The policy refuses many queries of the new shapes, since they return rows, so the masks are tested less than the answers: not at all for `three tied rows` and `periods between`.

A run of the judge on 400,000 padded rows had printed nothing for five minutes. It was slow, and neither stuck nor wrong: all 150 queries agreed, after 19 minutes on one thread.
The time goes into evaluating circuits on plain bits. The judge now names each seed that takes over ten seconds.

## What failed, or was not built

- **Bands without a limit.** Once a filter narrowed them, `older_mothers` took 44 bands, and rose from 5,432 to 7,318. More than 24 are now given up if the rows are counted or an equality ties them.
- **Two probes got worse.** The distinct patients and ages over three years rose from 4,948 to 7,790, as three layers of rows are appended.
  Groups by whether two visits share a diagnosis and a hospital rose from 15,648 to 19,128, for a cause that was not traced. Scans now have a plan for both, and it is a poor one.
- **Totals of pairs in a tree, or narrow weights,** for counted joins on the patient and the hospital. On paper they gain 1.5 to 2 times for a few groups, and nothing for 18 hospitals.
- **Counts in a window from a table of days.** On paper it gains 2 to 3 times.
- **Planning time.** A profile is flat: adding gates has 14%, and counting them 6%. Most of the waste is a second plan on a working set, which usually loses, and the pass that starts over with sorts. Neither was changed.

## What is left

| cause | gates a row |
| --- | --- |
| a window from a discharge: nine queries of seven authors. It needs ends stored as rows, or a bound on a stay | 480 to 690 for each band |
| a counted join with the raw `patients` on the patient and the hospital; with ages | 400 to 2,800; 900 to 6,300 |
| counts of fills joined to their visits | 1,400 to 4,450 |
| counts in a window of days | 3,500 |
| a window before the date of death | 900 |

Pairs are still listed under a reader that ignores duplicates if two conditions each bound the other row from both sides, or if a join off the key has a `<>`.
They are also listed for a median of gaps, a count between two rows, and `LAG` over pairs.
