# Status

This round has four stages: the worst bugs of 0.4.0, speed, bugs at full size, and the last checks. The first two are over. [The list of bugs](bugs/README.md) has the counts, the testers' runs and each open one.

## Done

| | where |
| --- | --- |
| A change has its place from its first start, and only a person answers a restore | [places-from-the-start](places-from-the-start.md), [after-a-restore](after-a-restore.md) |
| A list says whom it has matched, and an erasure takes the patient's keys | [identifiers](identifiers.md), [token-keys](token-keys.md), [erasing-keys](erasing-keys.md) |
| One inventory, saved tables as versions, and the policy's ways into a value | [one-inventory](one-inventory.md), [tables-as-versions](tables-as-versions.md), [ways-into-a-value](ways-into-a-value.md) |
| Stages are dealt by speed and near their inputs, and workers read far less from S3 | [uneven-machines](uneven-machines.md), [B6160](bugs/B6160-each-task-read-all-salts.md), [full-links](full-links.md) |
| Settled outputs outlast silence, queries have cuts, and a merge keeps its finished jobs | [who-holds-an-output](who-holds-an-output.md), [cuts](cuts.md), [merges-outlast-a-repair](merges-outlast-a-repair.md) |
| Moves fetch less, and a withdrawal keeps the orders up | [costliest-plans](costliest-plans.md), [against-0.4](against-0.4.md) |

The stored format is still 4, so this round's one new format is unused.

## Measured

**On separate machines all three goals are missed, but by much less.** The hour's p95 is 24 s for 63, a night 173 s for 345, and the first load 425 s for 707. The goals are 10, 125 and 290.
Each is one run, and the hosts took less during the second. [That page](separate-machines.md) has the tables, and what stands in the way.

**On one machine** the load, a night and the hour are each about a tenth quicker than at 295a1301, [in turn and at 10 million rows](against-0.4.md). Three guarantees cost more than in 0.4.0: the erasure of keys, the count of a list, and the check of a new unique key.
Nothing has run at full size on one machine since [295a1301](where-the-time-goes.md), whose figures the README still has. So the disk's peak and the memory there are not known.

## What has not been shown

- **The limit of 120 s under repeated faults.** One load was run, on overloaded cores. Ten calls passed the limit, and each is traced. The other seeds were not run. A lost store still costs the running job (B6161).
- **A slow worker costs a short merge more than was aimed at.** A night's first job takes under 1.3 times as long in the simulation, but a merge of 44 s took 1.7 times. On capped links, real processes showed no gain from the dealing.
- The model of machines is within a quarter for nights and medians, and up to 55% too slow elsewhere.
- The answers of the trial with faults on separate machines are unconfirmed. The billion rows and the large exchange (U22) were not run.
- The outside check has had only that one load with faults, before the last merges of this stage.
- The fixes of S6220, S6221, S6261, S6262 and S6263 have had no tester. Most new tests with processes have had fewer than 20 runs under load.
- These open bugs have no `known_issue_` test: S6200, S6221, S6260, S6267, B6161, B6264, B6266, B5761, X6162, U22, U24, U26, S5662, U12, W4166 and K1524. This stage's fixes have caused or exposed S6200, S6221, B6121, B6264 and B6266.
- Tests are weaker in T6201 and T6240, in the model of restores, which passes only on some seeds (B6121), and in that of stolen keys. One simulated merge of 26 s no longer has to write cuts.
- By reading, a corrupt party's complaints can pass the scheduler's bound on links, and take gigabytes of party 0's coordinator. That has not been run.
- The plain evaluator asserts no bounds (U16). U8, U17 to U19, U25 and U27 to U34 are mostly as they were, and in no list here. Workers can still pass `--memory-mib`. X4661, X4784 and K1870 are untouched.
- Each new tester has found new bugs, some of them caused by fixes. So the search has not converged.

## What stands in the way of the hour on one machine

- **Sixteen of the hundred requests send two thirds of the bits,** and eight would take over 10 s even alone (paper). So [no order of the queries](who-goes-first.md) reaches the goal. On an ideal server, 30% less work would halve the p95.
- **Duplicates in `patients`.** A join of visits to that table must be exact however many rows a patient has there, which costs about three times what unique rows would. [We know no public bound](weights.md#what-was-set-aside-on-paper) that the design allows.
- **A bit costs over three times its limit of 0.45 ns,** and no one part has over a sixth of it.
- **Flights and planning.** Some slow queries take 1,000 to 1,600 flights, or 5 to 8 s. About a tenth of `workload/` plans for over a second.

## Left

The figures here are of 295a1301, on one machine.

**The hour** has not been run beside a night, or with three seeds of data. Its goals for the worst wait and for faults held on that set, and those for the median, the p95 and a bit's time did not. A restore and the console were not timed.
The machine held 107 of its 128 GB in that hour.
`held-out-9` has been counted and timed, but not tuned on. Self-service costs 1.4 times a study's mean. Sorts are no nodes of the search, and joins, windows and counts still exist twice.
[The journal of weights](weights.md#what-is-left) and [that of wires](fewer-wires.md#what-is-left) name the next plans to improve. The new compaction sends fewer bits, and saved no processor time.

**The night** misses its goal of 170 s, and one of updates takes 1.36 times as long, where the goal is 1.3.
Small nights wear the bound on patients down from 8% to 25% in a year (paper). Data that repeats one row makes a cap bind, so a comparison of traffic must use equal padded sizes.

**Scale.** Before another try at a billion rows, time one large exchange by itself. The fix of [X4820](bugs/X4820-a-first-load-merged-what-it-then-sorted.md) has not run on separate machines, nor has `bench/hour --night` with updates.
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
