# W3123. `PGTZ` was ignored

**Found by** a model's test of hospitals' tools.

**How it showed.** A query gave an upload other dates than it gave `psql`.

**Cause.** Only variables for the connection were read, and none for the session.

**Fix.** `PGTZ` and `PGDATESTYLE` go to the server, and `PGREQUIREPEER` is refused.

**Test.** `the_zone_and_the_order_of_dates_are_those_of_psql` in `client/src/files/postgresql/tests.rs`.
