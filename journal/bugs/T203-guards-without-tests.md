# T203. Guards that could be taken out without failing a test

**How it showed.** Four that were known, and 106 added between `71e2cbc0` and `4a509527` outside the policy, the front end and the proxy, were taken out in turn.
55 failed none of the tests near them. Most were on signed holds: whose signature, which key, which snapshot, how many.

**Fix.** None was dead. All but four now fail a test, most of them in `coordinator/src/ledger/retained/guards.rs`.

**Still without a test:** that a client's wait for the last party is carried over to its next submission; that an auditor's pages wait for a turn; the look at what
was vouched for while a party draws its answers out; and the second look at who holds SQLite's lock. The timeout of a self-test's status, and the shell's reading of scripts, were not taken out.
