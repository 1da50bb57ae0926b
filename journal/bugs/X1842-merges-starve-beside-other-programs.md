# X1842 (open). On cores that other programs fill, merges starve

- **How it shows.** `scripts/promises/run`, seeds 184021 and 184022, on a `quick` build of `bee67028`, beside a run of the whole test suite: a load of 400 to 870 on 32 cores. Uploads had not ended after 420 s (P35).
  With no fault in force for its first 27 s, one merge took 71 s, where the one before it had taken 2.7 s. Queries took 3 to 6 s meanwhile.
- **Cause, by reading.** A worker lowers a long job's threads by 10 or 18 steps of niceness (`worker/src/sharing.rs`), so that short queries go first. Threads of other programs then go first too: such a merge has a ninth to a fiftieth of their share.
  It then lasts longer than the time between two faults, several of which undo it. It is [X253](X253-a-study-s-join-is-slow.md)'s other half, and does not arise on a worker's own machine.
- **In the same run,** coordinators lost their leases with no fault in force (P37, P75), and in a switch they were away for longer than a client waits (P160).
