# Status

This round has four stages, and three are over. The first had the known losses and wrong answers, and the second memory, caps, stored moves and extracts.
The third had the hour's slowest plans, the spliced night, scale, and a new user's first hour.

**The goal of the hour is still missed.** On the unseen `held-out-8` its median was 3.2 s and its p95 79 s, and all 100 answers were right. A night took 195 s, and the first load 498.
That is one run of 5595c367, with no old commit beside it. [Where the time goes](where-the-time-goes.md) has it, and the same table for f97a855a on another set.
The unseen set costs a mean of 355 gates a row and a p95 of 1,290, where it cost 527 and 2,295 ([counted](first-sight.md#held-out-8)).

## Done

| | where |
| --- | --- |
| `upload --refresh`, restores without a replay, token keys, saved tables and lost values | [refresh](refresh.md), [after-a-restore](after-a-restore.md), [token-keys](token-keys.md), [saved-tables-in-time](saved-tables-in-time.md), [lost-values](lost-values.md) |
| One kind of stored structure, and one search over a query's parts | [one-structure](one-structure.md), [one-search](one-search.md) |
| Memory by promise, and a lane for expensive queries | [the-lane](the-lane.md) |
| Caps, the timeline of patients, stored moves and extracts | [caps](caps.md), [timeline-of-keys](timeline-of-keys.md), [stored-moves](stored-moves.md), [extracts](extracts.md) |
| Cheaper joins on the patient and the hospital, ranges from a discharge, and totals | [weights](weights.md), [ranges-from-a-discharge](ranges-from-a-discharge.md), [totals-and-quotients](totals-and-quotients.md) |
| A cheaper proof of moves, and 9% off a bit | [a-bit-at-full-size](a-bit-at-full-size.md) |
| The spliced night, also for updates | [spliced-night](spliced-night.md) |
| Nights in one merge under faults, one entry for all rewrites, and an audit in little memory | [whole-nights](whole-nights.md), [three-years](three-years.md) |
| Threads by cores, odd chunks, plans in linear space, and 99 million rows on separate machines | [many-workers](many-workers.md), [ten-workers](ten-workers.md) |
| Founding in fifteen commands, charges, messages, the console, and a shorter manual | [first-hour](first-hour.md) |

A model that had written none of it compared 464 answers with DuckDB, on up to a million encounters, through spliced nights, withdrawals, a refresh, kills, a lost store and a restore. All were right.
It did not try etcd, S3, standbys or an upgrade from 0.3.0. [Another reviewed the new arguments](review-of-the-splice-and-proofs.md) on paper, but not the planner's new rules or the last changes to large merges.

A real network of 2fc72f49 with 200,000 encounters was switched to engine 39, finalized, and took a night from each release's uploader. All 60 queries of `held-out-6` answered as that release does, after the switch and after the nights.

Stored format 4 is this round's one new format. Later changes add numbered fields to it.

## What stands in the way of the hour

- **Duplicates in `patients`.** A join of visits to that table must be exact however many rows a patient has there, so it costs 900 to 5,000 gates a row. Two such queries were 41% of the hour's bits.
  [We know no public bound](weights.md#what-was-set-aside-on-paper) that the design allows.
- **A bit costs 1.56 ns, against a limit of 0.45,** and no one part has over a sixth of it. The hour is 407 s of the whole machine, and arrives within 360.
- **The p95 alone is 17 s**, so no order of the queries gives 10.
- Planning takes 4.3 s at the hour's p95, and joins with weights are planned twice. For 46 s the machine was under half busy while two queries waited for the lane, which was not traced.

## Left

**Losses and wrong answers.** [The list](bugs/README.md) has each open one. Most concern the programs or data of earlier releases. S4185 and S4443 are leaks in self-service.
An aggregate inside a window's `FILTER` is answered, where PostgreSQL rejects it.

**The hour** has not been run with `accept peak`, beside a night, with three seeds, or in turn with 2fc72f49. The other ways in were not timed. `held-out-8` has been counted and timed, but not tuned on.
Self-service costs 1.3 to 1.9 times a study's mean on the sets that we have seen. Sorts are no nodes of the search, and joins, windows and counts still exist twice. Counting the visits after a discharge costs 7,700 gates.

**The night** of updates was not timed at full size. It has 1.22 times a plain night's gates, or 1.38 if all tables have updates. Small nights wear the bound on patients down from 8% to 25% in a year (paper).
Data that repeats one row makes a cap bind, so a comparison of traffic must use equal padded sizes.

**Scale.** The billion rows have not run. [They need](ten-workers.md#what-a-billion-rows-will-need) about 1,290 cores for 44 minutes. The splice and the last rule for checkpoints have not run on separate machines.
Repairs still pass through coordinators. Twenty billion rows cannot run, and `transfer_flows` cannot be planned at that size. A takeover, `status` and backups still grow with all of history, and a night after three years has not been shown to end (X4661).

**Extracts.** A cheap saved table is computed again when it is joined to the network's tables. Their waits were not timed.

**The first hour.** `docs/` has 189 KB, or 142 without the two pages of proofs. A histogram is charged for its whole domain, and self-service masks a step of five of the six ATLAS presets on small data.
A result with `HAVING` that has too many rows blames a small cell first. After a restore, `dev up` waits without naming `reopen`. A query on an erased snapshot starts its revision, and uploads wait behind that.

**Checks.**
- Five runs of `.ci/run` in a row have not been made. A warm run takes 11 minutes, and some twenty tests take over two beside the others.
- The long test of cheating was stopped after 1,250 trials without a failure (T2701), and those of traffic have not run on this engine. The 43 new or changed tests of nodes, clients and stores have had four runs under load, and not 20.
- Every test of the program sets `TREFOIL_PATIENCE_S=0`, so only the simulator meets an upload's default wait.
- No test takes a network from a failed splice through `remerge`. The timeline of keys has no test of cheating of its own.
- The outside check has not met extracts beside withdrawals of patients, and has no structures or splices at its size.
- Four promises may have lost their tests with the replay: a patient column's change of type across a restore, `log compare` on receipts from both sides of a loss, a list that is lost across `finalize`, and lost shares beside lost changes.
- The repeat of an interrupted refresh or upload is known only by its resume token (L4261, W4265).
- `Failure` has no typed causes. The proxy, `sandbox/src/planning.rs` and `wire/src/error.rs` still branch on words.
- The archive of 2fc72f49 has no index, since that needs four million rows.
- Three tests are weaker than they were: the floor on shown cells in `policy/generated.rs`, the failed send in the tests of cheating, and the one sort at a time in the scheduler's `isolation.rs`.
- `client/src/retention/claims.rs` still tends leases of earlier clients.
