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
