# B3044: a drain fails `CREATE TABLE`, `explain` and `snapshots keep`, though a standby takes over

**Promise.** P76 (a drain fails no query), P27 (clients attach again), P38 (exit 3 only after 8 s), P68.

**How it shows.** `trefoil drain` of a coordinator with a standby. `query "CREATE TABLE ..."`, `explain`, `snapshots keep` and `snapshots list` that fall in the handover exit 3 at once with "Connection refused" or "reset".
Plain queries, `totals`, `batches`, `tickets` and `audit` all got through. A script of ATLAS or dbplyr would die halfway.

**Cause.** `Status::ask` (`protocol/src/status.rs:301`) dials once. Its callers do not repeat: `client/src/retention/leases.rs:29`, `client/src/explain.rs:91`. Check `client/src/remerge.rs:19` too.

**Proposed fix.** Repeat within the timeout, in those callers.

Script: `B3044-drain-fails-create-table-and-explain.py` (needs `tool_operators.py` beside it). Exit 1 at 6f922d06, and 0 with `--control`.

Open. Found by a model's test of the operators' tools. Its script is not in this repository.
