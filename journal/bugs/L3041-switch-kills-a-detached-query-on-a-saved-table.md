# L3041: a switch of releases kills a running detached query on a stored table

**Promise.** P298 (detached queries are planned anew), P160 (a switch loses nothing), P44.

**How it shows.** `CREATE TABLE s WITH (max_rows = ...)`, then `query --detach` on it, unfinished at the third vote. `fetch` exits 2 for good: "a party lacks its shares of a saved table, and they could not be made again".
The same query on the base table is answered, and so is an attached one on `s`. No disk is lost. A paused worker stands for a long query.
The later release is a copy with another stamp, as in `trefoil/tests/upgrades.rs`, since no second real release is at hand.

**Cause.** `protocol/src/tables.rs:26` drops shares of another engine, so `coordinator/src/query/tables/mod.rs` (`kept_tables`) has none when the query is planned anew. Only a client can have them made again.
Akin to L2216, but a fix that keeps or repairs the shares does not cover this.

**Proposed fix.** When a detached query is planned anew and its table is gone, make the table again, or compute it inline from the definition in the text.

Script: `L3041-switch-kills-a-detached-query-on-a-saved-table.py` (needs `tool_operators.py` beside it). Exit 1 at 6f922d06, and 0 with `--control`.

Open. Found by a model's test of the operators' tools. Its script is not in this repository.
