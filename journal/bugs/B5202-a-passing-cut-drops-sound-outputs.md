# B5202. A passing cut of a party's links cost a query outputs that nobody had lost

- **Found by** a model's run at full size, on separate machines.
- **How it showed.** Party 0 was cut off for 120 s while a detached sort was in stage 25 of 57. No process ended, but the query began again at stage 0. A cut likewise sent a merge back to its last checkpoints.
- **Cause.** The scheduler went round a dead link by taking one of its ends out of the fleet, and every attempt on a worker outside the fleet counted as lost, even a settled one. Links are reported one at a time, so any cut leaves some workers out at its start or its end.
- **Fix.** The fleet now says only who gets new tasks. [Who holds an output](../who-holds-an-output.md) has the invariant.
- **Test.** `a_passing_cut_costs_a_query_no_settled_output` and `no_silence_costs_a_settled_output` in the scheduler's simulation.
