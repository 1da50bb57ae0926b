# A version for clients, and upgrades by agreement

**Problem.** One number covered everything. It went from 6 to 26 in one round, and each step would have made three parties and 218 members upgrade at one moment.

## Clients' messages

| option | |
| --- | --- |
| CBOR through serde, with fields numbered by position | no annotations, but a moved field changes its number, and a digest becomes 32 integers of varying length. Not built |
| minicbor on every type that a client can meet | some 120 types, and stored ones would have two encodings. Not built |
| **minicbor on messages, with signed and stored values inside them verbatim** | chosen: no stored byte changed, nor did channels and calls |

So a signed `Request` has no optional fields of its own. It grows by a last variant, or by a field beside it. A snapshot's `Sizes` change with the planner, so they travel as bytes that only `explain` reads.
An audit page was first sent verbatim too, which took its megabytes through serde byte by byte, four times. Its records are now strings of bytes.

## Agreeing

| option | |
| --- | --- |
| two more kinds in the set of records | a straggler must then load a later release's records, and compare them across engines. Not built |
| the certificate in each connection's first frame | every connection pays for it, and a worker would switch before its coordinator has drained. Not built |
| a standing wish, from which the coordinator votes | an old disk revives it. Not built |
| **one command, one vote; one service that ignores the engine** | chosen. Operators who have differed must repeat a command |

The command writes to the catalog and not to the coordinator, since a rollback is most needed when no coordinator starts.

**Wrong guesses.** That a query could always be asked again with its nonce: on a new snapshot the parties refuse that. That a report of a node's programs from a second ago would do: the operator's question now waits for fresh ones.
That every release should need a vote: one party could then block another's security fix. [The review](review-of-upgrades.md) found the first and the last.

**Two releases in CI.** A variable that overrides the version would be a way to cheat in the shipped program. The tests instead patch two numbers in a copy of the file. The job's name covers the engine, so the copy's jobs really differ.
Its circuits do not, and it writes no new format. No release has a second format yet, so nothing has yet waited for `Finalize`.

**Tests that were wrong.** The load never discarded its tickets, and met the limit of 32. A query of 110 rounds sometimes ended before the switch that it was to outlast, and rightly gave the old snapshot's answer. It is now more than twice as long.

## Measured

Twelve nodes on eight shared cores, the profile `quick`, 200,000 encounters, 5 ms between parties. Six clients of the earlier release run throughout: uploads, counts, cohort queries twice, detached ones, and a query of 9 s.
Answers on a kept snapshot are compared with those from before. The first run has three upgrades and three rollbacks.

| the later program | calls | failed | longest short call | longest long one |
| --- | --- | --- | --- | --- |
| built with other constants of the planner, which turned out to change no cohort query's bytes or rounds | 163 | 0 | 17.8 s | 24.8 s |
| built to join no rounds, which changes all nine cohort plans; 40,000 encounters, one upgrade and one rollback | 162 | 0 | 7.1 s | 6.7 s |

Most of that wait is the drain of the long query. With none, as in `trefoil/tests/upgrades.rs`, the longest of 159 calls took 4.2 s.
