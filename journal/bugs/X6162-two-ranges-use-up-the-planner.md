# X6162 (open). A count of joined pairs in one of two ranges uses up the planner's steps

- **Found by** a model, in [a new set of queries](../costliest-plans.md#what-is-left).
- **How it shows.** `workload/held-out-10/dq_fills_before_birth_or_after_death.sql` took 16 to 46 s to plan on a busy machine. In self-service its plan depends on where the steps run out, and the new moves made it 1.6 times dearer.
- **Cause.** The planner tries a sort for each year.
- **Test.** None yet.
