# Status

This round has four stages: the worst bugs of 0.4.0, speed, bugs at full size, and the last checks. The first is over. [The list of bugs](bugs/README.md) has the counts, the testers' runs and each open one.

## Done

| | where |
| --- | --- |
| A change has its place from its first start | [places-from-the-start](places-from-the-start.md) |
| Only a person answers a restore | [after-a-restore](after-a-restore.md) |
| A list says whom it has matched, and which rows it cannot reach | [identifiers](identifiers.md), [token-keys](token-keys.md) |
| An erasure takes the patient's keys, and is confirmed only by a store that erases | [erasing-keys](erasing-keys.md) |
| One inventory behind `status`, the rebuild and the scrubs | [one-inventory](one-inventory.md) |
| A saved table keeps its statements | [tables-as-versions](tables-as-versions.md) |
| The policy follows each way into a value | [ways-into-a-value](ways-into-a-value.md) |
| The panic under an extract, the scheduler's deadlock, and lopsided merges | X5150, X5250, X5050 to X5052 |

The stored format is still 4, so this round's one new format is unused. Researchers' notes migrate once. A real network of 0.4.0 was upgraded, rolled back and upgraded again, with every answer right.

## What this stage has not shown

- **No fix was timed against 0.4.0, and none has run at full size.** These may cost much: the sort of a hospital's keys after each night under an opt-out list, the count of a list, the check of a new unique key, and the listings of `status`. Making or refreshing a chain of saved tables took about 1.8 times the processor time, in one run of a less optimised build.
- The hour has not been simulated or run with the fix of X5250, and no tester has run that fix.
- Many new tests with processes have had 5 to 15 runs under load, and not 20. Many were not seen to fail on the old code, though their bugs' scripts were.
- The outside check has run only as `.ci/run` runs it, with no faults and no backups.
- The fixes of the second round of testers' finds, and the console's, have had no tester.
- X5582, B5760, B5761 and S5762 were caused by this stage's fixes, and are open. No fix of X5582, S5580 or S5581 has been tried.
- The plain evaluator asserts no bounds (U16). U8 and U17 to U34 are as they were, but for parts of U20 and U31, and most are still in no list here.
- `docs/` has grown from 192 to about 198 KB, half of it in the known issues.
- The model of restores is weaker in CI than it was, and so is the test of stolen keys. [The changed tests](bugs/README.md#changed-tests) say how.
- Each new tester has found new bugs, some of them caused by fixes. So the search has not converged.

## Measured at 295a1301

**The goal of the hour is missed.** On the unseen `held-out-9` its median was 2.7 s, and its p95 27 and 32 s for two sets of arrivals. Under faults the p95 was 35 s, and all 300 answers were right. A night took 206 s, and the first load 500.
[Where the time goes](where-the-time-goes.md) has the runs. That set costs a mean of 201 gates a row and a p95 of 822 ([counted](first-sight.md#held-out-9)). It is lighter than the set before, whose p95 was 79 and 92 s.

**The billion rows were uploaded, and never merged.** [The run](a-billion-rows.md) measured the goals at 238 million rows on 24 workers a party instead, and met only that of the night.

## What stands in the way of the hour

- **Sixteen of the hundred requests send two thirds of the bits,** and eight would take over 10 s even alone (paper). So [no order of the queries](who-goes-first.md) reaches the goal. On an ideal server, 30% less work would halve the p95.
- **Duplicates in `patients`.** A join of visits to that table must be exact however many rows a patient has there, which costs about three times what unique rows would. [We know no public bound](weights.md#what-was-set-aside-on-paper) that the design allows.
- **A bit costs over three times its limit of 0.45 ns,** and no one part has over a sixth of it.
- **Flights and planning.** Some slow queries take 1,000 to 1,600 flights, or 5 to 8 s. About a tenth of `workload/` plans for over a second.

## Left

**Slow and lost workers.** B5200, B5201, B5202 and K4662 each have a `known_issue_` test. X4821, X4862 and X4863 have none.

**The hour** has not been run beside a night, or with three seeds of data. Its goals for the worst wait and for faults held on that set, and those for the median, the p95 and a bit's time did not. A restore and the console were not timed.
The machine held 107 of its 128 GB in that hour, and healthy workers are sometimes suspected under load.
`held-out-9` has been counted and timed, but not tuned on. Self-service costs 1.4 times a study's mean. Sorts are no nodes of the search, and joins, windows and counts still exist twice.
[The journal of weights](weights.md#what-is-left) and [that of wires](fewer-wires.md#what-is-left) name the next plans to improve. The new compaction sends fewer bits, and saved no processor time.

**The night** misses its goal of 170 s, and one of updates takes 1.36 times as long, where the goal is 1.3. A patient's withdrawal sorts everything again, and takes seven minutes.
Small nights wear the bound on patients down from 8% to 25% in a year (paper). Data that repeats one row makes a cap bind, so a comparison of traffic must use equal padded sizes.

**Scale.** Before another try at a billion rows, fix [X4821](bugs/X4821-a-merge-waits-for-a-few-starved-workers.md), and time one large exchange by itself. The fix of [X4820](bugs/X4820-a-first-load-merged-what-it-then-sorted.md) has not run on separate machines, nor has `bench/hour --night` with updates.
Repairs still pass through coordinators. Twenty billion rows cannot run, and `transfer_flows` cannot be planned at that size. A takeover, `status` and backups still grow with all of history, and a night after three years has not been shown to end (X4661).

**Extracts.** A cheap saved table is computed again when it is joined to the network's tables. Fifteen of 36 follow-ups sent more than a twentieth of their bytes on the whole network. A study with models was not timed.

**The first hour.** A histogram is charged for its whole domain, and self-service masks a step of five of the six ATLAS presets on small data.

**Checks.**
- [The last runs of `.ci/run`](test-time.md#the-last-whole-runs) are not five in a row within 12 minutes, and a dozen tests take over two minutes beside the others.
- [Tests on overloaded cores](test-time.md#tests-on-overloaded-cores) found three that failed by chance. Most end-to-end tests have had only one or two such runs, so more may be left.
- The long tests of traffic passed at ec261563. That of cheating has not ended a whole run (T2701): it was stopped after 1,250 clean trials, and later failed in its set-up, when an upload timed out on an overloaded machine.
- Most tests of the program set `TREFOIL_PATIENCE_S=0`. The simulator and the outside check meet an upload's default wait.
- The timeline of keys has no test of cheating of its own. The compaction by blocks has its opening tested without a payload.
- Two queries are exempt from the bound on the policy's ratio, and have tighter bounds in gates instead. The floor on shown cells in `policy/generated.rs` is a sixth, and was a quarter.
- Only the planner's errors have typed causes. The proxy, `sandbox/src/planning.rs` and `wire/src/error.rs` still branch on words.
- The archive of 2fc72f49 has no index, since that needs four million rows.
