# Status

This round has four stages: the worst bugs of 0.4.0, speed, bugs at full size, and the last checks. The first three are over. [The list of bugs](bugs/README.md) has the counts, the testers' runs and each open one.

## Done

| | where |
| --- | --- |
| A change has its place from its first start, only a person answers a restore, and what a party was told outlasts its disks | [places-from-the-start](places-from-the-start.md), [after-a-restore](after-a-restore.md) |
| A list says whom it has matched, and an erasure takes the patient's keys | [identifiers](identifiers.md), [token-keys](token-keys.md), [erasing-keys](erasing-keys.md) |
| No write outlasts an erasure | [late-writes](late-writes.md) |
| One inventory, saved tables as versions, and the policy's rules for values, unions and outer joins | [one-inventory](one-inventory.md), [tables-as-versions](tables-as-versions.md), [ways-into-a-value](ways-into-a-value.md), [branches-and-matches](branches-and-matches.md) |
| Stages are dealt by speed and near their inputs, and workers read far less from S3 | [uneven-machines](uneven-machines.md), [B6160](bugs/B6160-each-task-read-all-salts.md), [full-links](full-links.md) |
| Settled outputs outlast silence, queries have cuts, and a merge keeps its finished jobs | [who-holds-an-output](who-holds-an-output.md), [cuts](cuts.md), [merges-outlast-a-repair](merges-outlast-a-repair.md) |
| Moves fetch less, and a withdrawal keeps the orders up | [costliest-plans](costliest-plans.md), [against-0.4](against-0.4.md) |
| Workers count their memory, revisions run beside merges, and a start waits for no listing | [one-account-of-memory](one-account-of-memory.md), [revisions-beside-merges](revisions-beside-merges.md), [three-years](three-years.md) |
| Tests of faults have the real deadlines, and CI's outside check has faults | [U33](bugs/U33-tests-that-were-loosened.md) |

The stored format is 5, which is this round's one new format.

## Measured

**On separate machines all three goals of speed are missed, but by much less.** [That page](separate-machines.md) has the tables, and what stands in the way.
On one machine the load, a night and the hour were each about a tenth quicker than at 295a1301, [in turn and at 10 million rows](against-0.4.md).

**At full size, under power cuts, a restore and an upgrade,** [nothing was lost and no answer was wrong](faults-at-full-size.md).

**After three years** a takeover takes seconds, and a night as long as on few batches. An erasure [takes 2.7 times as long](three-years.md), where the goal is 2.

All of those but the last were run before the permits, the sealing and the account of memory. Sealing makes three files and four requests of each object on S3, and that has not been timed.
Nothing has run at full size on one machine since [295a1301](where-the-time-goes.md), whose figures the README still has.

## What comes first

1. **Fixes that no tester has tried:** S6723, B6725, S6726, B6705, X6706 and X6740. X6740 has no test in the project.
2. **Open, and not yet attempted:** B6522, B6501, B6500, B6741, U26, and what is left of S6521.
3. **Open bugs without a `known_issue_` test** say "none yet" in [the known issues](../docs/known-issues.md).
4. **Leads from reading.**
   - Just after a start, a coordinator's permit has format 0, so an object could be written unsealed beneath a late sealed write.
   - The tests' search of the disks does not open an object by its spare.
   - A lost list is known by its name alone, and a deposit of over 1 MiB is dropped in silence.
   - W6520's warning is decided before the upload. `fetch` exits 3 during a slow start. A window's flag may get round the fix of S6726.

## What has not been shown

- **The limit of 120 s under repeated faults,** on the loads of [0.4.0](promises-of-0.4.md). A lost store still costs the running job (B6161), and the guarantees have a caveat for that.
- **A slow worker costs a short merge more than was aimed at:** 1.7 times, for 1.3. On capped links, real processes showed no gain from the dealing.
- **The bounds on memory** were read from the processes' peaks, and not held by the kernel. The coordinator's is a sum on paper, and a small worker can pass its own (B6705).
- The answers of the first trial with faults on separate machines are unconfirmed. The billion rows and the large exchange (U22) were not run. Nights ran 76 in a row, and not hundreds.
- The share of `workload/` that self-service masks was not measured after the new rules. The share that it refuses is the same.
- Most new tests with processes have had fewer than 20 runs under load, and many were not seen to fail without their fix.
- `docs/` has 201 KB, and was not to grow from 192.
- Each new tester has found new bugs, and half of the latest were caused by fixes. So the search has not converged.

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
Repairs still pass through coordinators. Twenty billion rows cannot run, and `transfer_flows` cannot be planned at that size.

**Extracts.** A cheap saved table is computed again when it is joined to the network's tables. Fifteen of 36 follow-ups sent more than a twentieth of their bytes on the whole network. A study with models was not timed.

**The first hour.** A histogram is charged for its whole domain, and self-service masks a step of five of the six ATLAS presets on small data.

**Checks.**
- [The last runs of `.ci/run`](test-time.md#the-last-whole-runs) are not five in a row within 12 minutes, and a dozen tests take over two minutes beside the others.
- [Tests on overloaded cores](test-time.md#tests-on-overloaded-cores) found three that failed by chance. Most end-to-end tests have had only one or two such runs, so more may be left.
- The long tests of traffic passed at ec261563. That of cheating has not ended a whole run (T2701): it was stopped after 1,250 clean trials, and later failed in its set-up, when an upload timed out on an overloaded machine.
- Most tests of the program set `TREFOIL_PATIENCE_S=0`. The simulator and the outside check meet an upload's default wait.
- Two queries are exempt from the bound on the policy's ratio, and have tighter bounds in gates instead. The floor on shown cells in `policy/generated.rs` is a sixth, and was a quarter.
- Three places in the proxy, and `wire/src/error.rs`, still branch on a message's words.
- The archive of 2fc72f49 has no index, since that needs four million rows.
