# X6162 (open). A count of joined pairs in one of two ranges uses up the planner's steps

- **Found by** a model, in [a new set of queries](../costliest-plans.md#what-is-left).
- **How it shows.** `workload/held-out-10/dq_fills_before_birth_or_after_death.sql` takes 24 s of a core to plan, in the `quick` profile. In self-service its plan depends on where the steps run out, and the new moves made it 1.6 times dearer.
- **Cause.** The planner samples a sort for each of 80 years. It gives the sample up beside a rival, takes it again, and then accepts it, since operations that exist already look free.
  The scans then take 221 million of its 268 million steps, and end in an obstacle. The plan that remains is a general sort, at 1,313 gates a row. No fix was tried.
- **A second report** said that planning 150 products had gone from 4 to 12 s. Its query was not kept, and two like it show no loss: one sum of 150 products takes 18 s against 21 in 0.4.0, and 150 sums take 2.4 s against 5.4.
- **Test.** None yet.
