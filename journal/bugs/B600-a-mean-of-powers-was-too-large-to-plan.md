# B600. Under the policy, a mean of powers or logarithms was too large to plan

**How it showed.** `judge random --min-cell 11 --scale 4` was refused on the seeds 920460005 and 930025032 (`cohort`), and 920520138 and 920520221 (`general`). Each aggregates `POWER`, `EXP` or `LN` of a column with few values.

**Cause.** Such an expression is made into a table, by working out its circuit on public bits. The policy tests the same power in several ways, and each table worked out all its hundreds of thousands of
operations again. The planner's scratch circuit did all that once more.

**Fix.** A circuit keeps the public planes that it has worked out, and the scratch circuit shares the query's tables. No limit rose.

**Test.** `a_mean_of_powers_can_be_planned_under_a_study` in `plan/tests/steps.rs`.

**Cost.** The planes stay in memory while the query is planned, and count as steps. Seed 930025032 at full size takes 1.2 GB to plan, and took 0.7. Its scans no longer run out of steps there,
so it is no longer planned again by sorting, which happened to take a sixth of the gates.
