# The ways into a value

## The problem

[Lost values](lost-values.md) had an invariant, but its code still went by a list of types and forms. Three more leaks came of that: S5301, S5302 and S5303.
A judge by brute force then showed that they were not alone. On 295a1301 it found a leak in about 30 of 600 random sums, such as `SUM(ABS(a - 365))`, `SUM(COALESCE(b, 0) - a)` and `SUM(CASE WHEN c THEN a ELSE b END)`.

## The invariant

A *way* is one place at which a value reads a column. Along one way, a column has the same weight in every row that it passes in, so a sum is the sum of its ways' sums.
Each way must be missed by no patient or by 11, and if it is one of several and lies in an alternative, it must be taken by none or by 11.

`policy/src/ways.rs` finds the ways, and knows no type. `lost_values.rs` counts who misses one, and `terms.rs` who takes one. The allow-list refuses every function that it does not name, and none that it names makes a value plainer than its arguments.

**The judge** is `judge/tests/policy/weights.rs`. PostgreSQL moves each column up and down by one, which gives its weight in each row. A shown sum may have no weight that only 1 to 10 patients have.

## Options

| option | verdict |
| --- | --- |
| Take dates apart too, and drop the exception for required columns. | It was the first step, and was not enough: it counts who loses a value, and one patient's event loses nothing. |
| Join all ways of one column with OR, as before. | Dropped. In `LEAST(t1, t0 + 365) - t0`, the way that `t0` always takes hides the other. |
| Refuse every choice among several columns. | Not built. It refuses person-time, which is the commonest sum in `workload/`. |
| Count each way. | Chosen. |

## Cost

These are counted by `costs --self-service` on all 1,668 queries of `workload/`, in gates a stored row at full size.

| | refused | weighted mean | weighted 95th percentile | geometric mean |
| --- | --- | --- | --- | --- |
| 295a1301 | 134 (8.0%) | 242.0 | 939 | 134.9 |
| with this rule | 134 (8.0%) | 243.3 | 940 | 135.4 |

About 50 queries cost more, most of them sums of person-time or of eras, and one of those twice as much. Queries under a study do not change.

The share of cells that are masked was not measured, since it depends on the data. Person-time is now masked in a group in which 1 to 10 patients have the event, as their count already was.
So it is if 1 to 10 end by a censoring event. The console's browser test had shown person-years in which one patient's day of death was the only one, and now expects them masked.

## What failed

- A NULL date now takes the other date of a difference with it, as a NULL number always did. For the days to the next visit, that first counted all pairs of an outer join, and two queries cost 4 and 10 times as much.
  If only unmatched rows can fail a condition, they are now found without counting pairs. Those two cost 21% and 1% more.
- Parts of dates first had the plainness of their argument alone. That refused the year of a stored timestamp, and `MAKE_DATE` of a listed year.
- The judge first moved one place at a time, and so took `CASE WHEN rare THEN a ELSE a END` for a leak. It now wants the rare weight in the whole value too.

## What stays

Two ways that each divide the patients into large groups can single one out together, as two large cells can. A rounded quotient can have one value for all but a few patients, as a stored column can.
