# B3044. A drain failed `CREATE TABLE`, `explain` and `snapshots keep`

**Found by** a model's test of the operators' tools.

**How it showed.** During the handover to a standby they exited 3 at once.

**Cause.** Each asked for the parties' statuses with a single dial.

**Fix.** They ask through `persist::status_of`, which repeats for 15 s.

**Test.** `draining_fails_no_query` in `trefoil/tests/operations.rs` runs `explain` and `snapshots keep` too.
