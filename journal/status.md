# Status

This round's four stages are over. They had the known losses; memory, caps, stored moves and extracts; the slowest plans and the spliced night; and the last measurements and checks.

**The goal of the hour is missed.** On the unseen `held-out-9` its median was 2.7 s, and its p95 27 and 32 s for two sets of arrivals. Under faults the p95 was 35 s, and all 300 answers were right. A night took 206 s, and the first load 500.
The release 2fc72f49 had a p95 of 483 s on the same data and arrivals. [Where the time goes](where-the-time-goes.md) has the runs, none of which was alternated at full size.
That set costs a mean of 201 gates a row and a p95 of 822 ([counted](first-sight.md#held-out-9)). It is lighter than the last set, whose p95 was 79 and 92 s, and that explains most of the difference.

**The billion rows were uploaded, and never merged.** [The run](a-billion-rows.md) measured the goals at 238 million rows on 24 workers a party instead, and met only that of the night.

## Done

| | where |
| --- | --- |
| `upload --refresh`, restores without a replay, token keys, saved tables and lost values | [refresh](refresh.md), [after-a-restore](after-a-restore.md), [token-keys](token-keys.md), [saved-tables-in-time](saved-tables-in-time.md), [lost-values](lost-values.md) |
| One kind of stored structure, and one search over a query's parts | [one-structure](one-structure.md), [one-search](one-search.md) |
| Memory by promise, a lane for expensive queries, and one line for long jobs | [the-lane](the-lane.md), [who-goes-first](who-goes-first.md) |
| Caps, the timeline of patients, stored moves and extracts | [caps](caps.md), [timeline-of-keys](timeline-of-keys.md), [stored-moves](stored-moves.md), [extracts](extracts.md) |
| Cheaper joins to `patients`, ranges from a discharge, totals and compactions | [weights](weights.md), [ranges-from-a-discharge](ranges-from-a-discharge.md), [totals-and-quotients](totals-and-quotients.md), [fewer-wires](fewer-wires.md) |
| A cheaper proof of moves, and 9% off a bit | [a-bit-at-full-size](a-bit-at-full-size.md) |
| The spliced night, also for updates | [spliced-night](spliced-night.md) |
| Nights in one merge under faults, one entry for all rewrites, and an audit in little memory | [whole-nights](whole-nights.md), [three-years](three-years.md) |
| Threads by cores, odd chunks, and plans in linear space | [many-workers](many-workers.md), [ten-workers](ten-workers.md) |
| Founding in fifteen commands, charges, messages, the console, and a shorter manual | [first-hour](first-hour.md) |

[A model that had written none of it checked the promises](promises-of-0.4.md), also after the last fixes. In 17,070 calls under 204 faults it found no wrong answer and no loss. Calls passed the limit of 120 s in six of its eight loads, on three overloaded cores.
Others reviewed [the splice and the proofs](review-of-the-splice-and-proofs.md), and [the last changes](review-of-blocks-and-claims.md), on paper.

A real network of 2fc72f49 with 200,000 encounters was switched to engine 40, finalized, and took a night from each release's uploader. All 60 queries of `held-out-8` answered as that release does, after the switch and after the nights.
An earlier try of that met [B4882](bugs/B4882-an-upload-just-after-finalize.md). Stored format 4 is this round's one new format.

## What stands in the way of the hour

- **Sixteen of the hundred requests send two thirds of the bits,** and eight would take over 10 s even alone (paper). So [no order of the queries](who-goes-first.md) reaches the goal. On an ideal server, 30% less work would halve the p95.
- **Duplicates in `patients`.** A join of visits to that table must be exact however many rows a patient has there, which costs about three times what unique rows would. [We know no public bound](weights.md#what-was-set-aside-on-paper) that the design allows.
- **A bit costs over three times its limit of 0.45 ns,** and no one part has over a sixth of it.
- **Flights and planning.** Some slow queries take 1,000 to 1,600 flights, or 5 to 8 s. About a tenth of `workload/` plans for over a second.

## Left

**Losses and wrong answers.** [The list](bugs/README.md) has each open one. Most concern the programs or data of earlier releases, or errors that PostgreSQL raises and Trefoil does not, or the reverse. W4263 can still store a spreadsheet's guard, and L2103 can need a fourth backup. S4185 is now a stated limit of the policy.
B4882, X4821, X4862 and X4863 cost only time or a repeat, and have no `known_issue_` test.

**The hour** has not been run beside a night, or with three seeds of data. Its goals for the worst wait and for faults held on that set, and those for the median, the p95 and a bit's time did not. A restore and the console were not timed.
The machine held 107 of its 128 GB in that hour, and healthy workers are sometimes suspected under load.
`held-out-9` has been counted and timed, but not tuned on. Self-service costs 1.4 times a study's mean. Sorts are no nodes of the search, and joins, windows and counts still exist twice.
[The journal of weights](weights.md#what-is-left) and [that of wires](fewer-wires.md#what-is-left) name the next plans to improve. The new compaction sends fewer bits, and saved no processor time.

**The night** misses its goal of 170 s, and one of updates takes 1.36 times as long, where the goal is 1.3. A patient's withdrawal sorts everything again, and takes seven minutes.
Small nights wear the bound on patients down from 8% to 25% in a year (paper). Data that repeats one row makes a cap bind, so a comparison of traffic must use equal padded sizes.

**Scale.** Before another try at a billion rows, fix [X4821](bugs/X4821-a-merge-waits-for-a-few-starved-workers.md), and time one large exchange by itself. The fix of [X4820](bugs/X4820-a-first-load-merged-what-it-then-sorted.md) has not run on separate machines, nor has `bench/hour --night` with updates.
Repairs still pass through coordinators. Twenty billion rows cannot run, and `transfer_flows` cannot be planned at that size. A takeover, `status` and backups still grow with all of history, and a night after three years has not been shown to end (X4661).

**Extracts.** A cheap saved table is computed again when it is joined to the network's tables. Fifteen of 36 follow-ups sent more than a twentieth of their bytes on the whole network. A study with models was not timed.

**The first hour.** `docs/` has 192 KB, of which the two pages of proofs are 47. A histogram is charged for its whole domain, and self-service masks a step of five of the six ATLAS presets on small data.

**Checks.**
- [The last runs of `.ci/run`](test-time.md#the-last-whole-runs) are not five in a row within 12 minutes, and a dozen tests take over two minutes beside the others.
- [Tests on overloaded cores](test-time.md#tests-on-overloaded-cores) found three that failed by chance. Most end-to-end tests have had only one or two such runs, so more may be left.
- The long tests of traffic passed at ec261563. That of cheating has not ended a whole run (T2701): it was stopped after 1,250 clean trials, and later failed in its set-up, when an upload timed out on an overloaded machine.
- Most tests of the program set `TREFOIL_PATIENCE_S=0`. The simulator and the outside check meet an upload's default wait.
- The timeline of keys has no test of cheating of its own. The compaction by blocks has its opening tested without a payload.
- Two queries are exempt from the bound on the policy's ratio, and have tighter bounds in gates instead. The floor on shown cells in `policy/generated.rs` is a sixth, and was a quarter.
- Only the planner's errors have typed causes. The proxy, `sandbox/src/planning.rs` and `wire/src/error.rs` still branch on words.
- The archive of 2fc72f49 has no index, since that needs four million rows.
