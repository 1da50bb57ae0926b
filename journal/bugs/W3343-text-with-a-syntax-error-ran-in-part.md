# W3343. A text with a syntax error was committed in part

- **Found by.** A model that tested the clients.
- **How it showed.** One message had a `TRUNCATE`, a `COMMIT` and a mistyped `INSERT`. The proxy left the table empty, where PostgreSQL changes nothing.
- **Cause.** Each statement was read only when its turn came.
- **Fix.** The statements after a text's first commit are read before any runs. Those of cursors, `PREPARE`, `COPY` and `SET` are not.
- **Test.** `statements` in `transactions.py`.
- **Still open.** The early check passes `DROP TABL u`, `INSERT t VALUES (1)` and a bad `DECLARE`, which fail only in their turn.
