# B5202 (open). A passing cut of a party's links costs a query outputs that nobody has lost

- **Found by** a model's run at full size, on separate machines.
- **How it shows.** Party 0 was cut off for 120 s while a detached sort was in stage 25 of 57. No process ended, but the query began again at stage 0. A cut likewise sent a merge back to its last checkpoints.
- **Cause.** `Links::steer` in `scheduler/src/links.rs` goes round a dead link by taking one of its ends out of the fleet, and every attempt on such a worker counts as lost, even a settled one. Links are reported one at a time, so any cut leaves some workers out at its start or its end.
- **A fix** is to keep the settled outputs of a worker that its own party can still reach, since no other party fetches them.
- **Test.** `known_issue_a_passing_cut_costs_a_query_its_settled_outputs` in the scheduler's simulation.
