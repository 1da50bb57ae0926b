# X130. A change of views held up the proxy's other connections

**How it showed.** While two `CREATE VIEW` were planned, or waited for the file of the views, the proxy served nobody.

**Cause.** Each blocked one of its two threads.

**Fix.** The thread hands its other work on first.

**Test.** `a_change_of_views_that_waits_holds_up_no_other_connection` in `trefoil/tests/postgres.rs`.
