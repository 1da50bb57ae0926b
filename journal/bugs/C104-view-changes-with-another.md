# C104. A view changed with the columns of another

**How it showed.** After `CREATE OR REPLACE VIEW v` had added a column, `SELECT DISTINCT * FROM v` in another view had 7 rows for PostgreSQL's 3, and
the new column took over a name. By reading, `FROM t x (a, b)` in a view followed a change of the columns' order.

**Cause.** C14 and C25 recorded the columns of tables alone, and knew no dependence on their places but `*` and `NATURAL`.

**Fix.** A view records the columns of the views that it names too. An alias with a list of columns counts as a `*`. Views of earlier releases have no
such record.

**Test.** `a_view_does_not_change_with_the_columns_of_another` in `trefoil/tests/postgres.rs`, against PostgreSQL.
`columns_that_a_view_takes_by_their_places_cannot_change_places` in `proxy/src/views.rs`.
