# X26. A proposer's time made `trefoil batches` panic for good

**How it showed.** After a snapshot with the time 2^62, `batches` exited 101.

**Cause.** It multiplied that time unchecked.

**Fix.** It shows the time as the other commands do. Followers [no longer sign any time](L102-followers-sign-any-time.md), but old logs may have one.

**Test.** `any_time_that_a_proposer_chooses_can_be_listed` in `trefoil/src/hospital.rs`, and with real nodes on such a log,
`no_time_in_an_old_snapshot_breaks_a_command` in `trefoil/tests/log.rs`.

**Cost.** None.
