# B3853. A coordinator that had been replaced refused clients, who did not then ask its successor

- **Found by** `an_upgrade_and_its_rollback_under_load`, which failed 2 runs in 74 on overloaded cores.
- **How it showed.** A standby took over from a coordinator that was silent for 1.5 s. Until its next pulse, the old one answered "another coordinator of this party has taken over", and the client exited 3.
- **Cause.** A replaced coordinator was a third state, beside alive and crashed, which no client knew.
- **Fix.** There are two states again. The term is marked as lost before any call returns that error, and from then on each accepted channel closes in place of sending. Clients of every release then do what they do after a crash.
- **What failed.** An earlier try never returned from a fenced write, which hung `a_coordinator_that_has_been_replaced_deletes_nothing`. A new variant of `Failure` would have needed new clients. To start over as a standby in place of exiting was built, and taken out: the runbook has operators start the coordinator after `log resolve`, and a supervisor restarts it anyway.
- **Test.** `a_replaced_coordinator_hangs_up_and_refuses_nobody`.
