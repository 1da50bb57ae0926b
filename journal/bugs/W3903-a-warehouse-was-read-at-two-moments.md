# W3903. `--postgresql` read a warehouse at two moments

- **Found by** a model's test of the clients, on running nodes. 6f922d06 has it too.
- **How it showed.** A reload committed between two queries, with `CREATE OR REPLACE FUNCTION` or `ALTER TABLE … INHERIT`. The upload stored rows that its query gave at no time.
- **Cause.** No lock of a reader holds those up, and PostgreSQL plans by the present catalog.
- **Fix.** The look for outdated rows of the catalog covers the locked tables' columns, which `INHERIT` changes, and all functions but triggers, procedures and temporary ones. The upload exits 3.
- **Cost.** So it does if the function was not called, since nothing tells which were.
- **Test.** `a_reload_that_no_lock_holds_up_is_noticed`.
