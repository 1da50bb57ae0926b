# T203. Guards that could be taken out without failing a test

**How it showed.** Four that were known, and 106 added between `71e2cbc0` and `4a509527` outside the policy, the front end and the proxy, were taken out in turn.
55 failed none of the tests near them. Most were on signed holds: whose signature, which key, which snapshot, how many.

**Fix.** None was dead. All now fail a test, most of them in `coordinator/src/ledger/retained/guards.rs`.

The last four have these. The timeout of a self-test's status, and the shell's reading of scripts, were not taken out.

| guard | test |
| --- | --- |
| a client's wait for the last party is carried over to its next submission | `nor_by_having_the_query_sent_afresh` in `client/src/query.rs` |
| pages of the audit log wait for a turn | `so_do_the_pages_of_the_audit_log` in `ledger/tests/preconditions.rs` |
| the look at what was vouched for, while a party draws its answers out | `nor_does_it_keep_a_party_from_finding_itself_below_its_word` in `ledger/collect/grounds.rs` |
| the second look at who holds SQLite's lock | the last case of the test in `store/src/catalog/paused.rs` |

**Between `4a509527` and `4e350edd`,** a reading of the Rust code's changes, in all crates, found 338 new conditions and checks. Each was switched off in turn, in one build, and tests that
reach it were run. 326 now fail a test. For about 130 of them that test is new or has a new case; not all of those were tried against every older test.
In the policy, 26 that keep a small cell from showing, or a large one from vanishing, failed none of the likely tests (`judge/tests/policy/guards.rs`). The console's scripts and the OMOP preset were not taken apart so.

The other twelve fail none, and no query was found whose answer they change:

| | why, by reading |
| --- | --- |
| in `only_where`: `has_a_row`, a subquery with outer columns, and a total; in `connective`: `reads_only`; in `doubt_small`: `suppresses`; the rewriting of `small_filters` | they only spare gates |
| `is_join` in `only_where` | it keeps an error where PostgreSQL's plan decides whether there is one |
| the pruning of `granted` in `change_leases` | merging with the stored copy prunes it too |
| `weighed` of a product's left side, and of a sum that may be negative; `distinct` in `intervals::total`; `trim_ascii` in `is_unit` | another check refuses the same queries |

**Seen failing since,** each with its fix taken out: the tests of T200, of X251 (`deploy/check`), of X8 (`a_new_coordinator_plans_its_detached_queries_in_turn`: 3.1 GiB), and of L200 and L241 in `log_copies.rs`.

**Between `4e350edd` and `8675dc67`,** 454 conditions were switched off in the same way: 350 chosen by reading, and each new `if` of the front end and the proxy. A first run noted which tests reach
each, and up to about ten of those were run against it. 365 now fail a test (14 by making it hang), about a third of them a new one: in `retained/ending_guards.rs`, `audit/restore/tests.rs`, `judge/tests/policy/guards.rs` and beside the code.
Without some of the policy's, a small cell showed in a window's masks or in an error, a sum left out one patient, or large rows vanished.

**The other 89 failed none of the tests that were tried,** and have no test of their own. That they are needless is not shown, so they stay.

| where | conditions | without one, by reading |
| --- | --- | --- |
| `audit`, and its client | 9: counting a day again after a clock was ahead; comparing again after a lost page or an unwritten record; the excuse of a store that is away; two shortcuts | a quota is too small, a copy comes a day later, or `audit` gives 3 for 4 or 4 for 3 |
| `proposer.rs`, `remerge.rs`, `custody.rs`, `probes` | 10: whose turn it is, which failed upload is tried alone, and when a standby takes over | somebody waits longer, or has to try again |
| `clock.rs`, `merge.rs`, `admission.rs`, `repair.rs` | 9: how long a pin or a wrong clock puts an erasure off; ending a merge on lost shares; looking at a share that another asks for | an erasure comes late, or a query or merge fails |
| `retained.rs`, `stewards.rs`, `mirrored.rs`, `retention.rs`, `limits.rs` | 10: bounds, shortcuts, the call for a repair, and checks that another repeats | more work or memory, or a later repair |
| `files/parquet.rs` | 3: how the start of a second file is recognised | a sound file is refused, or an unusual pair of files is taken for one |
| the policy, and `quiet` in the operators | 23, mostly on whose patients a group of groups rests | more gates or a needless error; a few queries were tried for most, and none then showed a cell or lost a row |
| the front end and the proxy | 25, mostly on time zones and on parameters with no type | a needless refusal, or an answer where PostgreSQL has an error |

Three more, in `keeps_firsts` and on `ranks`, lost their test to W400's fix, after which those queries are errors either way. The twelve earlier ones stay too. The conditions that were added after `8675dc67` have not been taken out.

**What became of the 89,** as of `9cad2026`. They were never listed by name, only counted as above, so none can be looked up. No later commit's title, and no page of the journal, says that they were given tests.
As a stand-in, each line with an `if` that was added between `4e350edd` and `8675dc67` in those places was looked for in all of today's Rust code. That takes in the tested conditions too.

| where | of the 89 | such lines | unchanged | at least 80% alike | gone |
| --- | --- | --- | --- | --- | --- |
| `audit` | 9 | 35 | 26 | 1 | 8 |
| `proposer.rs` and its row | 10 | 16 | 11 | 5 | 0 |
| `clock.rs` and its row | 9 | 11 | 10 | 1 | 0 |
| `retained.rs` and its row | 10 | 27 | 3 | 2 | 22 |
| `files/parquet.rs` | 3 | 1 | 1 | 0 | 0 |
| the policy | 23 | 49 | 9 | 9 | 31 |
| the front end and the proxy | 25 | 127 | 62 | 8 | 57 |

At those rates about 36 went with rewrites, such as that of `retained.rs` in `548e0979`, and **about 53 remain**. None was switched off again, so it is not known which of them a later test reaches.

**Since then,** 18 conditions in three of those places have got tests, and each was switched off to see its test fail or hang. How many of them are among the 53 is not known.

| where | conditions | tests |
| --- | --- | --- |
| `proposer.rs` | 12: which failed upload is tried alone, who gives way, what a merge anew takes along, and an entry's bounds | `proposer/guards.rs` |
| `ledger/clock.rs` | 3: whose clocks a time must have passed, and from when an outage counts | beside the code |
| `audit`, and its client | 3: a pass beside unwritten records or unknown revocations, and the excuse of a party that is away | `audit/restore/tests.rs`, `client/src/audit.rs` |

`retained.rs` is gone, and the code that took its place was not taken apart.
