# Why the checks took half an hour

**The problem.** At e31de846 `.ci/run` took 30 minutes on 32 cores, for about 240 processor minutes: three quarters of the machine was idle. `cargo test` runs
one binary at a time, each lasts as long as its slowest test, and there were 84. One changed string in the coordinator cost 755 processor seconds, since
control code was fully optimised.

| remedy | what it gains by itself |
| --- | --- |
| the profile `quick` | that edit takes 20 processor seconds. Unoptimised futures overflow the default stacks, hence `RUST_MIN_STACK` |
| nextest | tests of different binaries overlap, and one that hangs is ended |
| constant counts of random queries | nothing on 32 cores, whose counts they are. A smaller machine used to check less |
| the aged network in a file | with a process for each test, each of 52 would have spent 85 processor seconds on making it |
| the crate `sandbox` | an edit of `plan` or `policy` no longer builds `protocol`, `node`, `scheduler` and `worker` |
| one binary of integration tests in each crate | 42 binaries in place of 89 |

With all of them, on four cores of a loaded machine, a new function in the coordinator reaches a unit test in 12 s and an end-to-end test in 11 s. One in `plan` reaches
a test of the judge in 32 s. Each was timed once.

**Wrong guesses.** Fixed sleeps were no cause: the longest is 15 s. Incremental caches were thought small, and are 3.4 GB for all tests.


# Why they still took 19 minutes, and failed by chance

**The problem.** At 2fc72f49 `.ci/run` had four phases, one after another. Tests of nodes took all 32 places first, and many of them wait. Then came the tests that only compute,
then one test of faults alone, and then the demo and the outside check. A run under other load was sampled with `perf` and from `/proc`. It was stopped after 1,729 of 2,186 tests.
In it the tests of nodes held their places for 9,700 s in all, and the longest of the judge took over 100 processor seconds each, on one thread.

| remedy | what it gains by itself |
| --- | --- |
| two groups of tests at once, in 48 places, with those that compute at `nice 10` | the first two phases overlap. It was not timed alone |
| the demo and the outside check start when the release is built | their three minutes or so leave the end of the run |
| the densest test of faults in the simulator | over 100 s with an idle machine become 86 s of one processor |
| mimalloc in the judge | the C library had 15 to 26% of the samples in five of its long tests, mostly for allocation. The gain was not timed |
| the policy's longest series on several threads | no processor time. The seeds and assertions are the same |
| the outages of a long query as two tests | 100 s become 86 s and 71 s, since each has an undisturbed run of its own |
| the crate `replies` | an edit of `sql` or `operators` no longer builds `protocol`, `node`, `scheduler` and `worker` |

**The simulated test shows less than the real one.** Computing takes no simulated time, so a merge always fits between two faults, and X1842 cannot show.
A simulated worker also has no folder to lose. The real test stays, with its limits, and is run before a release.

**Wrong guesses.** The unoptimised coordinator was expected to dominate the simulator and the tests of nodes. Their profiles are flat: no function has over 7%, and the coordinator's own have under 3% of a simulation.
A PostgreSQL for each test costs well under a second. `nice` does nothing between two sessions if the kernel groups by session, but all of `.ci/run` is one.

## Four causes of chance, and one mechanism for each

**Ports.** The invariant is that nobody else gets a port while its network may still start a node.

| option | verdict |
| --- | --- |
| hold a bound socket, and let the node bind beside it | only on Linux, and no process is left to hold it once `dev up` has ended or the network is down |
| a network namespace for each test | needs privileges that a container often lacks, and helps no user of `dev up` |
| a loopback address for each network | only on Linux, and the manual's examples name 127.0.0.1 |
| marks that last twenty minutes, as before | they lay in each process's own temporary folder, so two checkouts did not see each other's |
| **a link from the port to its owner**, in one folder for each user | chosen. The owner is the network's folder, or the test's process. It needs no hook in any test, script or benchmark |

A program that picks a port below 32,000 by itself still does not see these links.

**Deadlines.** `TREFOIL_STRETCH_DEADLINES` multiplies every deadline of under a minute after which a peer, a server or a disk is given up. Slowing the whole clock was rejected, since it would
also stretch every pause and period, and so every test. The scheduler's lateness and the suspicion of a worker are left alone: they start a second attempt, and fail nothing.
Only tests that cause no fault get the setting, by their names in `.config/nextest.toml`. A test that kills or cuts keeps the real deadlines, since they are part of what it checks. Such a test can still be tripped by load.

**Harm.** `harm` runs a closure while all nodes stand still. Processes get SIGSTOP. Nodes inside a test's process have each thread of their runtime held by a task. It replaces the loops that repeated the
harm until it stuck. A test that first stops the nodes needs nothing more.

**Waits.** `Status::settled_snapshot` gives a number only if all three parties report the same one, with no change or job under way. Tests that mean "the change has landed" wait for that.
Most of the 380 calls of `eventually` wait for something else, often for one party on purpose while another is held back, and stay.

## The whole runs before 0.4.0's first commit on main

All ran beside other builds and tests, at load averages of 100 to 390 on 32 cores.

| commit | outcome |
| --- | --- |
| 2fc72f49 | stopped after 1,729 tests, with no failure |
| 20b47d98 | 963 s. Ten tests forged entries without format 4, and one started a runtime inside another |
| a part of the fixes | stopped at a failure by chance: an audit passed before party 2 listened |
| all merged | mypy followed an import into an older script. A test passed its quota of queries, a test of masks expected the old rule, and the judge's seed 21 was too large to plan |
| their fixes | stopped: an honest upload of the cheating test timed out while 28 threads of the judge ran at a higher priority |
| with the last retry of the planner | stopped: the traffic test of a refresh failed by chance |
| with that test repaired | 539 s. Deadlines passed in `more_updates_than_a_job_takes` and `a_detached_query_outlasts_a_late_party`, with 32 tests of nodes at once. Now 20 run at once, and the first is stretched, as its filter had meant |
| the same | stopped after a minute, to make that change |

That traffic test failed 15 runs of 30, since the checks of a refresh's two batches begin in either order. To compare only from the merge on failed 3 of 30, by messages at that boundary.
It now compares the whole refresh, with the two checks in the order of their traffic and without the question `HasLostSnapshot`, and passed 60 of 60.
