# Queries written without looking at the generator

The random queries and the planner's rules grew up together, so they could share blind spots. To find those, 92 queries were
written from the schema alone, as epidemiologists write them. Each was judged by DuckDB on six sets of hostile data, and counted at
75 million rows with the `costs` example. Those that are answered are in `workload/more`, with a few later ones.

**Answers.** One differed: `ROUND(AVG(charge), 2)` of exactly 25.005. DuckDB rounds a float and gives 25.00; we give 25.01, as
PostgreSQL does. That stays, and the kept query no longer rounds. Nothing panicked.

**Refusals.** 17, most of them DuckDB's own names. The common ones are now synonyms, and series of dates and `UNNEST` of a list are
written out as `VALUES`. Still refused: `LN`, `EXP`, `CORR`, `LPAD`, `ARG_MIN`, regular expressions, `//`, `SEMI JOIN`, `ORDER BY ALL`.

**Cost** was the real finding: 23 of the 75 answered took over 1,500 gates a row. In gates a row, and rounds:

| query | before | after | the rule |
| --- | --- | --- | --- |
| `weighted_score` | 28,245; 9,702 | 123; 141 | a sum over distinct values has no more terms than there are values, so it needs few bits and makes few groups |
| `hospitals_a_patient` | 878; 3,766 | 111; 132 | the same |
| `readmission_by_lead` | 25,272; 6,310 | 656; 533 | only the last row of a day sees another date, so ties need a maximum and no sort |
| `overlap_operator` | 9,450; 4,033 | 311; 271 | a bound on a `LEAST` or `GREATEST` is a bound on each choice |
| `overlap_by_least` | 9,443; 4,035 | 418; 276 | the same, by cases on which date is later |
| `frequent_by_self_join` | 117,785; 15,609 | 3,574; 943 | distinct pairs of dates are pairs of distinct dates |

A later query left-joined a list of years to the encounters, to show empty years too: 59,570 gates a row. Grouping the inner join,
which is only an expression, and joining the list to the groups takes 60.

A wrong guess: bounding both choices of every `LEAST` and `GREATEST` seemed enough. For an overlap of at least 7 days it leaves two
ties that the columns' ranges do not settle, and the query still sorted. Splitting on which start is later makes one of them a window.

A second set of 21 was all answered rightly. It showed that `GROUP BY (b - a) / 30` kept thousands of groups though `WHERE` bounded
`b - a`, and that `LEAST(x, 90)` kept the whole range of `x`. With both narrowed, `days_histogram` went from 2,963 gates a row to 227,
and `months_since_index` from 6,742 to 570.
