# W3903. `--postgresql` read a warehouse at two moments

- **Found by** a model's test of the clients, on running nodes. 6f922d06 has it too.
- **How it showed.** A reload committed between two queries, with `CREATE OR REPLACE FUNCTION` or `ALTER TABLE … INHERIT`. The upload stored rows that its query gave at no time.
- **Cause.** No lock of a reader holds those up, and PostgreSQL plans by the present catalog.
- **Fix.** The look for outdated rows of the catalog covers the locked tables' columns, which `INHERIT` changes, and all functions but triggers, procedures and temporary ones. The upload exits 3.
- **Cost.** So it does if the function was not called, since nothing tells which were, and after a `GRANT` on a function or on a column that is read.
- **B3943,** found by a model's test of this fix. It refused a role that may not read `pg_proc`. Such a role now looks at `pg_depend`, whose row for a function is replaced with it: `no_kind_of_table_is_taken_for_reloaded`. That misses an `ALTER FUNCTION` which keeps the row, and a role that may read neither table notices no function.
- **W3947,** by the same. A renamed label of an enum had the same effect as a function, and is now noticed too.
- **Test.** `a_reload_that_no_lock_holds_up_is_noticed`.
