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

# Tests on overloaded cores

**The problem.** A test that had passed 30 calm runs failed in CI, and then in 2 of 48 copies that ran at once. Calm runs say little about a race.

So the tests were run in random order on eight cores, which other builds shared. Each had its own process and the deadlines that it has in CI. In the larger sets a test took about five times its processor time.
Every such run is below. The code was ec261563, and in the last five rows that with the next changes to the scheduler, the planner and the coordinator.

| tests | at once | runs | failures |
| --- | --- | --- | --- |
| 59 that are new or changed since f97a855a | 32 | 505 | none |
| the 54 cheapest of those, 20 times more | 44 | 1,080 | none |
| the two of spliced nights on real nodes | 8 | 8 | none |
| 113 other library tests of nodes that are new or changed since 2fc72f49 | 28 | 452 | 2, [T4760](bugs/T4760-an-offer-raced-a-fenced-write.md) |
| T4760's test before its repair, and after | 8 | 100 and 100 | 22, and none |
| 132 other end-to-end tests that are new or changed since 2fc72f49 | 24 | 221 | 1, [T4761](bugs/T4761-a-batch-was-pending-again-after-a-fork.md) |
| T4761's test before its repair, and after | 12 and 14 | 23 and 42 | 1, and none |
| 829 older library tests of nodes | 20 | 828 | none. One did not start, since its binary was being built |
| 392 older end-to-end tests | 20 | 363 | the fifty changes of the schema were ended after 600 s, where CI allows 1,200. They were not run again |
| the split tests of the judge and the console | 5 and 4 | 86 | one floor, as told below. Two were ended after 600 s, and passed on calmer cores |
| 14 tests that came with those next changes | 26 and 2 | 233 | none |
| 11 of the 16 parts of the scheduler's storms, and its test of sorts that wait | 3 | 12 | none |
| 48 tests of properties, whose seeds are random | 10 | 392 | none |
| the 113 again | 14 | 678 | none |
| the older library tests again | 24 | 551 | none |

**What this does not show.** Both faults were in the tests, and both were in sets that had only a few runs each. An end-to-end test that fails once in twenty runs could still be among those that ran once or twice.
The console's comparison did not run. The tests of properties draw new cases in every run, so a rare case can still appear in CI first.

**Wrong guesses.** From reading, I expected failures of the three tests in `nights.rs`, of the rewrite after an emptied disk, and of the test that counts the coordinator's own reads beside a scrub. Each passed 28 runs or more.
I had read neither of the two that failed.

## Long tests in parts

A test is split with `#[test_matrix]` of the crate `test-case`, by its seeds, data sets or queries. Eighteen tests became 97, with the same cases. One of them had been six by a module of its own. The parts are listed, since clippy takes the macro's ranges from 0 for octal numbers.

A floor on the share of answered queries then holds for each part, which is stricter. One half of a series in `policy/channels.rs` had 15 of 30 answered, where it needs more than half.
So the three series that share that floor stay whole, and use several threads.

**The whole run is unlikely to get shorter, and was not timed again.** Before the split it took 722 s, and its last test began at 690 s, so there was no long tail to cut.
Most long tests were long because they compute at `nice 10` beside the nodes: the scheduler's 480 s are about 180 s of a processor.

Some tests can still take over two minutes in a whole run. The fifty changes of the schema, the faults that aim at commits, the console's comparison and four scenarios of the simulator are each one history, and parts would be another workload.
Two queries of TPC-H and the long list of codes were slow while they waited for the processors. A quarter of the random cohort queries takes about 260 s of processor time, on eight threads.

## Three tests that had become weaker

| test | now |
| --- | --- |
| a send that fails, in the tests of cheating | each message of a shuffle and of an opening fails in turn. Both ends must report a broken link, and no party may raise an alarm. It passed 20 runs |
| one sort at a time, in `isolation.rs` | the next may begin only when a sort has just its final sum left, and all that wait are told so whenever one has begun. At 2fc72f49 it also waited for that sum |
| the floor on shown cells in `policy/generated.rs` | the original queries alone must show over a sixth as many cells as they hide. They show 10 and hide 53. The old quarter cannot come back, since [the lost cells are rightly masked](lost-values.md) |

## The last whole runs

These are all the runs of `.ci/run` since 93b05b7f, on 32 virtual cores. The last commit's own run cannot be listed here.

| commit | what ran beside it | seconds | outcome |
| --- | --- | --- | --- |
| 93b05b7f, on another machine, from nothing | | 975 | failed by chance: [T4880](bugs/T4880-a-test-raced-the-collectors-census.md) |
| ec261563 | little | 738 | passed |
| cfddd3a2 | an outside check | 837 | failed, as it would every time: the judge's grammar had one name twice |
| 7f989eb6 | outside checks, and an upgrade of two networks | 1,040 | passed |
| 7f989eb6, in a fresh clone | an outside check, and some counts of costs | 1,191 | passed |
| d5b824b8 | seven builds | 1,019 | six tests failed: four for real flaws, one that relied on B5252, and one by a stray signal |
| 21a87523 | a few builds and small networks | 891 | three tests failed, as they would every time: one for a real flaw, and two where fixes met older tests |
| a3853c5c | three builds, and some tests | 1,147 | passed |
| 59eadca3 | nothing | 784 | passed |
| 917910b8 | eight builds and their tests, at a load of 200 to 600 | 1,875 | stopped after nine tenths of the tests. Links to unwritten pages and one simulation failed, as they would every time. So did a set-up's upload that timed out, a browser that crashed, and two tests in which a coordinator was deposed unasked, which were not traced. The machine had run out of memory |
| c35f77ba | four testers | 571 | stopped, since it would fail every time: an unoptimised coordinator overflowed its stack, the judge's grammar had one name twice, and a transcript had a new poll |
| 977e7b74 | four testers, and some checks of types | 858 | passed |
| 03207f81 | little | 900 | passed, and in 1,396 s on another machine |
| 64743004 | two testers, and some checks of types | 1,160 | fourteen tests and mypy failed, as they would every time. The outside check kept every promise, but by chance its self-test forged a share that may be lost. That forgery is mended, and CI leaves the self-test out, as it did before |
| b91971a2 | two testers, and three builds | 1,326 | passed |
| 860d9d83 | nothing | 950 | all tests passed. By chance the outside check copied a backup over a file that its own earlier fault had made a socket, and stopped. It now replaces such a file |
