# B1136. Statements and portals had other lifetimes than in PostgreSQL

**How it showed.** A failed Parse left the earlier unnamed statement to be run. A portal outlived `COMMIT`, `DEALLOCATE` freed nothing, surplus parameters were taken, and errors came late.

**Cause.** `pgwire` kept statements and portals, and knows neither transactions nor SQL.

**Fix.** `proxy/src/connection.rs` keeps them, under the same names for SQL and the extended protocol.

**Test.** `wire.py` in `trefoil/tests/clients` sends the same messages to the proxy and to PostgreSQL, and compares all replies.
