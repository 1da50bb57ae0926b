# B12: ordinary queries were refused as too large

**How it showed.** Nine deciles by `dx_group` were "too large to plan" at 1,000 to 100,000 rows. A chain of 14 CTEs was "too long", and so was an attrition table of 28 steps.

**Cause.** Each percentile was bounded by itself. Some passes went through a shared CTE at each use, so the uses were limited to 4,096. And copies of middling CTEs used up the weight that a query may have.

**Fix.** The percentiles of a `GROUP BY` are bounded together, and beyond that take one sort. A shared CTE is a leaf of DataFusion's plan, and each of our passes goes through it once, so the limit on uses is gone.
What is left, and now stated, is 65,536 tables with all uses written out. Once a query is long, no further CTE is copied, nor is one that reads shared ones twice. Self-service checks each filter once, and not once for each copy.

**Test.** `many_percentiles_can_be_planned_at_any_size` and `a_long_attrition_table_can_be_planned`, in `judge/tests/planner.rs`; `a_cte_is_planned_once_however_often_it_is_used`, which has its 14 steps again.

**Cost.** None measured.
