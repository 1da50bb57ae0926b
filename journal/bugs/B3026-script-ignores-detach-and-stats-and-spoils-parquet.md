# B3026. A script ignores `--detach` and `--stats`, and can write an unreadable Parquet file, with exit 0
- **Promise.** P44, P24.
- **Shows.** If a script ends in `COMMIT` or `DROP VIEW`, `--detach` runs the query attached, and prints its rows in place of a ticket. `--stats FILE` leaves an earlier run's file, which names snapshot 1 for an answer of snapshot 2.
  With `--format parquet`, an `EXPLAIN` or a `SHOW` before the last query writes two files in one, which pyarrow cannot read. By reading, `--for-release` is ignored as `--detach` is.
- **Cause.** `trefoil/src/query.rs`, `run`: `let Some(..) = script.up_to_last_query(..) else { return Ok(()) }`. `trefoil/src/script.rs` guards Parquet by `is_query`, which leaves out `EXPLAIN` and `SHOW`.
- **Fix.** Before any statement runs, refuse these options unless the last statement is a query, and (but for `--stats`) the only one that gives rows.

Open. Found by a model's test of the clients. Its script is not in this repository.
