# X52: a node ran on after a panic in its own work

**How it showed.** By reading: after a panic of the scheduler, party 0 stayed in charge and healthy, and nothing ran.

**Cause.** A panic ends only its thread or task. The same held for a worker's probes, heartbeat, gate listener and watch on memory, for the monitor's
pages, and for a coordinator's session with a worker.

**Fix.** Those run under `wire/src/vital.rs`, which ends the process. Every panic goes into the node's log.

**Test.** `a_panic_in_vital_work_ends_the_process` shows the mechanism. In `trefoil/tests/breakages.rs`, `a_node_panics_in_its_own_long_running_work` and
`a_node_panics_in_an_attempt_or_a_request` make real nodes panic, though not in each of those tasks.

**Cost.** None.
