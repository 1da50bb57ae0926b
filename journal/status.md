# Status

This round has four stages. The first is over. Its aims were the known losses and wrong answers, the tests that fail by chance, one stored structure and one search.

**The busiest hour has not been timed since 2fc72f49, where its p95 was 232 s.** No change below was timed on nodes. All costs are counted by `costs`.

## Done

| | where |
| --- | --- |
| `upload --refresh`, and numbered fields in the log (stored format 4) | [refresh](refresh.md) |
| After a restore a hospital refreshes or confirms. The replay is deleted | [after-a-restore](after-a-restore.md) |
| The token key's check value, TLS to PostgreSQL, soft deletion, spreadsheets' guards | [token-keys](token-keys.md), bugs 4140 to 4145 |
| Dropped tables, time zones, types and sources of saved tables | [saved-tables-in-time](saved-tables-in-time.md) |
| One rule for values that a few patients lose; OMOP's keys | [lost-values](lost-values.md) |
| One kind of stored structure. Sets' means moved by −4.9% to +2.4% | [one-structure](one-structure.md) |
| One search over a query's parts. Guarded mean 327 to 326 gates a row, self-service 476 to 464 | [one-search](one-search.md) |
| Reserved ports, stretched deadlines, the densest faults in the simulator, T3883 and B3853 | [test-time](test-time.md) |
| Archives of 2fc72f49, one of them with structures. Clients before it are not served | `crates/trefoil/tests/releases` |

Stored format 4 is this round's one new format. Later changes add numbered fields to it.

## Left

**Losses and wrong answers.** [The list](bugs/README.md) has each open one. Most concern the programs or data of earlier releases.

**The procedure after a restore has had only two short tests by somebody else.** Eleven scenarios and 16 random recoveries gave the right rows. B4280 to B4282 are open, and come first. A real upgrade of 300,000 rows, with a rollback, gave the right answers.
The search and the structure have had no finished test by somebody else.
Four promises may have lost their tests with the replay: a patient column's change of type across a restore, `log compare` on receipts from both sides of a loss, a list that is lost across `finalize`, and lost shares beside lost changes.
The repeat of an interrupted refresh or upload is known only by its resume token (L4261, W4265). Without that it is a new change.

**Checks.**
- No run of `.ci/run` has been made on an idle machine beside four others in a row, and some tests take over two minutes under load.
- Deadlines are stretched for about 200 tests, and `harm` and `await_settled` are used only where a race was found by reading.
- `Failure` has no typed causes. The proxy (`tables/change.rs`, `tables/mod.rs`, `tables/assignment.rs`, `connection.rs`, `prepared.rs`, `error.rs`), `sandbox/src/planning.rs` and `wire/src/error.rs` still branch on words.
- The long tests of cheating and traffic were not run. Many new tests had fewer than 20 runs under load.
- The archive of 2fc72f49 has no index, since that needs four million rows.
- Not all code for older programs is gone: `client/src/retention/claims.rs` still tends leases of earlier clients.

**The structure.** Projections keep their switches until moves are stored, and operators find structures through the circuit's notes. An entry of the log has grown from 7 to about 64 KB, and should name its parent's manifest where that is unchanged. K4220 waits for stored moves.

**The search.** No goal asks for an order, sorts are no nodes, and joins, windows and counts still exist twice. A query that runs out of steps is still planned again by sorting. Eleven constants still guess at costs. About 70 queries plan for over a second on a loaded machine. Two send over 5% more than before.

**Not begun.** Memory and the lane, stored moves, caps, the patients' timeline, extracts, the spliced night, scale, and the first hour. Both journal entries above say where the new structures plug in.
