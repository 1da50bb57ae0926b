# L5523. Statements after a `COPY FROM` of the extended protocol were dropped

- **Found by** a model that tested the clients.
- **How it showed.** Of `TRUNCATE`, `COPY`, `INSERT` and `Sync`, the `INSERT` got no reply, and the rest was committed.
- **Cause.** pgwire 0.45 discards messages from the end of such a `COPY` to the next `Sync`, as after an error.
- **Fix.** The proxy has its own loop around the library's handling of one message (`proxy/src/socket.rs`). No handler can undo that state, which is set after it returns.
- **Test.** `postgres::the_statements_after_a_copy_of_the_extended_protocol_are_run`, beside PostgreSQL.
