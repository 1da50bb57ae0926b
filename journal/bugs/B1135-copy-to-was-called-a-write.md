# B1135. `\copy ... TO` said that the tables are read-only

**Cause.** Every `COPY` was taken for a write.

**Fix.** `COPY ... TO STDOUT` works (`proxy/src/copy.rs`).

**Test.** `cursors_and_copy_send_postgresqls_messages` in `trefoil/tests/postgres.rs`.
