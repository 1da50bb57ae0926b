# Status

This round has four stages, and two are over. The first had the known losses and wrong answers, one stored structure and one search.
The second had memory and the lane, caps, the patients' timeline, stored moves and extracts.

**The goal of the hour is missed by far.** On a new set its median was 3.4 s, and its p95 243 s in one run and over 300 s in another ([the-hour-with-caps](the-hour-with-caps.md)).
That set costs a mean of 503 gates a row, where it cost 803. The sets that we had seen cost 196, where they cost 326.

## Done

| | where |
| --- | --- |
| `upload --refresh`, and numbered fields in the log (stored format 4) | [refresh](refresh.md) |
| After a restore a hospital refreshes or confirms. The replay is deleted | [after-a-restore](after-a-restore.md) |
| The token key's check value, TLS to PostgreSQL, soft deletion, spreadsheets' guards | [token-keys](token-keys.md) |
| Dropped tables, time zones, types and sources of saved tables | [saved-tables-in-time](saved-tables-in-time.md) |
| One rule for values that a few patients lose; OMOP's keys | [lost-values](lost-values.md) |
| One kind of stored structure, and one search over a query's parts | [one-structure](one-structure.md), [one-search](one-search.md) |
| Reserved ports, stretched deadlines, and archives of 2fc72f49 | [test-time](test-time.md) |
| Tasks push the cache out, queries wait for room, and expensive ones have a lane | [the-lane](the-lane.md) |
| Caps, and a proved bound on the patients | [caps](caps.md) |
| A timeline of patients | [timeline-of-keys](timeline-of-keys.md) |
| Stored moves, joined passes, and orders by the hospital and the diagnosis group | [stored-moves](stored-moves.md) |
| Cheaper moves, and sorts of half the flights | [shorter-sorts](shorter-sorts.md) |
| Fewer joins that list their pairs | [needless-duplicates](needless-duplicates.md) |
| Extracts, `REPAIR TABLES`, `FIT` in the proxy, `CREATE OR REPLACE` | [extracts](extracts.md) |

A real network of 2fc72f49 with 500,000 encounters was upgraded, finalized, given caps, and took a night from each release's uploader. All 60 queries of `held-out-6` answered as that release does, at each step and with either client.
The judge ran 1,000 new seeds of each class, and as many under the policy, with no wrong answer. Seeds 7700714 and 7700927 of `failing` raise a division by zero that PostgreSQL does not, and were not traced. They look like W14.

Stored format 4 is this round's one new format. Later changes add numbered fields to it.

## Left

**Losses and wrong answers.** [The list](bugs/README.md) has each open one. Most concern the programs or data of earlier releases. S4185 and S4443 are leaks in self-service.

**The hour.** The new set asks for about twice the processor time that six minutes have, so cheaper plans come next. Over half of its mean is four joins by a range that does not follow the indexed date. `held-out-6` has now been counted and timed, so the next count needs another set.
- A sort still moves its other columns with its keys, and a bit of a large sort takes 2.2 to 3.3 ns.
- Joins on the patient and the hospital, fills joined to visits, and windows from a discharge are as expensive as before.
- Self-service costs 1.8 times a study's mean, against a goal of 1.3.
- About 150 of the workload's queries plan for over a second in the profile `quick`, where about 90 did. Sorts are no nodes of the search, and joins, windows and counts still exist twice.
- A query whose outputs exceed the store's room has no checkpoints, so a lost worker can cost it all its work.

**Caps.** Data that repeats one row makes a cap bind, so its padded sizes differ from those of ordinary data of as many rows. A comparison of traffic must use equal padded sizes, or a schema without caps.
Small nights count in full towards the bound on patients, which so grows from 8% to 25% of the rows in a year (paper). Bounds that only size a counter or a sort have no overflow flag.

**Extracts.** A cheap saved table is computed again when it is joined to the network's tables, and a join to a matched cohort costs 4.8 times the plain query. A ranked cohort's extract takes 2,900 gates a row. Their waits were not timed.

**The night** is not spliced, and the new structures have made it longer. An entry of the log should name its parent's manifest where that is unchanged.

**Checks.**
- Five runs of `.ci/run` in a row have not been made, and some tests take over two minutes beside the others.
- The whole-network tests of cheating and traffic are too small to have structures. Stored moves are tested on shares and on workers, and the timeline of keys has no such test of its own. **The long test of cheating fails** after over 750 trials, with right rows of a snapshot that it did not expect (T2701). Trace that first.
- The outside check has extracts, but has not met them beside withdrawals of patients, and has no structures at its size.
- Four promises may have lost their tests with the replay: a patient column's change of type across a restore, `log compare` on receipts from both sides of a loss, a list that is lost across `finalize`, and lost shares beside lost changes.
- The repeat of an interrupted refresh or upload is known only by its resume token (L4261, W4265).
- `Failure` has no typed causes. The proxy, `sandbox/src/planning.rs` and `wire/src/error.rs` still branch on words.
- The archive of 2fc72f49 has no index, since that needs four million rows.
- The anchor `ANSWERED` in `crates/chaos/mutants` matches nothing, so the mutant that leaks cannot be planted.
- The floor on shown cells in `policy/generated.rs`'s tests of digits is now met with the help of added queries. The tests of cheating no longer meet a send that fails after a rejection.
- `client/src/retention/claims.rs` still tends leases of earlier clients.
- In the profile `quick`, the proxy overflows its stack unless `RUST_MIN_STACK` is set, as cargo does here. A release build does not.

**Not begun.** The spliced night, scale, and the first hour.
