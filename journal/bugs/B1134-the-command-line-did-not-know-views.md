# B1134. The command line did not know views

**How it showed.** After `CREATE VIEW v` in psql, `trefoil query`, `explain` and the console said "there is no table v", so no query of a view could be detached. `public.v` failed everywhere.

**Cause.** Only a session spelled views out, and as a CTE, which has no schema.

**Fix.** `proxy/src/with_views.rs` does so for the clients with no session. A text that needs no view is sent as it was written. `public.` is blanked, unless the query has a CTE of that name.

**Test.** `a_lasting_view_serves_the_command_line_and_every_driver` in `trefoil/tests/postgres.rs`, and `masked.py`.
