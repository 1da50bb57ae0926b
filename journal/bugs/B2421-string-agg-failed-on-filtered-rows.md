# B2421. `STRING_AGG` failed on rows that its `FILTER` drops

**Found by** a model's review of the planner.

**How it showed.** An order by `100 / c` divided by zero under `FILTER (WHERE c <> 0)`.

**Cause.** The keys of the order were computed in all rows.

**Fix.** A key that can fail is computed under the filter.

**Test.** `judge/tests/behaviour/everyday.slt`.
