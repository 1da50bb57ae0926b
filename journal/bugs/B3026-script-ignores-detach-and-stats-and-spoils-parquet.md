# B3026. A script ignored `--detach` and `--stats`, and could spoil a Parquet file

- **Found by.** A model that tested the shell and the proxy.
- **How it showed.** A script that ended in `COMMIT` printed rows in place of a ticket. An `EXPLAIN` before the query gave two Parquet files in one.
- **Cause.** Those options act on a last query, and nothing checked that there was one, or that it alone gave rows.
- **Fix.** Both are checked before the first statement runs.
- **Test.** `transactions::a_script_that_cannot_obey_an_option_is_refused_before_it_runs`.
