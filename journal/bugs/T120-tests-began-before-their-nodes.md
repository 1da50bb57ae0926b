# T120. Five tests failed on a machine with ten times as much work as cores

**How it showed.** In one run of the whole suite at a load of about 300. All five were failures to start or to connect, and none was a wrong result.

**Causes and fixes.**

- Two tests made a call before a node had started, or had caught up. `Cluster::start` and the fixtures now wait until all three parties are ready, and the other test waits for its restarted coordinator.
- One coordinator found its port in use. Most likely a planner's process, which another test was just starting, still had a copy of the socket that had reserved it. The same can
  happen to a real restart, so a coordinator now tries its port for 10 s: `a_coordinator_waits_for_a_port_that_is_still_held`.
- Among 32 uploads at once, one could not connect for 15 s, and exited 3. All 32 ran in one task, so each handshake waited for all the others' work. Each now has a task of its own, and none is sent twice.
- In `one_partys_view_is_noise_and_planted_leaks_are_not`, an upload exited 3 since a party was not ready for 15 s. That is as promised, and the test is unchanged.
- Found later: a test could see a coordinator listen before it could find its ledger, in 3 runs of 20. The ledger is now listed for tests when it is opened, and they wait for it, since the last coordinator's socket may still answer.
- The other networks that start and upload at once, under a policy or with an earlier key, now wait until they are ready too.

**Cost.** A coordinator whose port is taken for good says so 10 s later.
