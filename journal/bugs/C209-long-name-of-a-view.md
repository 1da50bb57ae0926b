# C209. A view with a long name was not replaced

**How it showed.** `CREATE OR REPLACE VIEW` under a name that differed only after its 63rd byte made a second view, and the first still answered.

**Cause.** The proxy compared whole names, and the planner their beginnings.

**Fix.** Such a name is refused.

**Test.** `two_long_names_of_one_view_do_not_make_two_views` in `trefoil/tests/postgres.rs`, against PostgreSQL.
