# X680. Another party could have any number of self-tests run

**How it showed.** In an attack on [X620](X620-another-party-s-messages-piled-up.md). [security.md](../../docs/security.md) promises four a second, however many ask. But each request from another party's coordinator opened a job, thousands at once.

**Cause.** Only the party that begins a test kept to that pace.

**Fix.** Each party keeps each asker to it (`Pace` in `ledger/test_query.rs`). A request that waits pins no snapshot, and holds up no other party's.

**Test.** `another_party_has_no_more_self_tests_run_than_an_honest_one` in `ledger/tests/preconditions.rs`.

**Cost.** None for an honest party.

**Floods of real processes.** With party 2's key, for 20 s each against party 0: waiting checks, self-tests and unread audit pages on 600 connections, requests of 40 MiB, lists of 18 million empty names, and made-up jobs.
The coordinator took 1.5 GB at most, party 1's calls were all answered within half a second, and a query was answered at once afterwards.
