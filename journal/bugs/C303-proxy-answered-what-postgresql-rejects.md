# C303. The proxy answered what PostgreSQL rejects

**How it showed.** Of 6,920 queries that put each type of the catalog into each function and operator, about 1,500 were answered that PostgreSQL rejects, such as `MIN(attnotnull)`,
`attrelid + 1` and a column that is not grouped. So were `$1 < x + id * $1` and `$1 IS NULL` with an untyped parameter.
And a query that starts from a catalog which is always empty, such as `SELECT nothing FROM pg_index`, got no rows and no check. Its columns were described as texts, and a `*` as one column.

**Cause.** SQLite has few rules, and the translation checked only what could change a value. A parameter took the type of its first place, though PostgreSQL
types another place on the way, and demands the same.

**Fix.** An `oid` and a `"char"` are types of their own, each function has its signatures, and names, groups and joins are checked (`proxy/src/catalog/clauses.rs`).
The places of a parameter that PostgreSQL reaches before it has a type must agree (`proxy/src/untyped.rs`).

A query of an empty catalog is now translated like any other. Those catalogs have their columns, and the arrays and functions with which drivers read them have types, and nothing more (`proxy/src/catalog/empty.rs`).
Casts of constants are computed first, so `'nothing'::regclass` fails where no row reaches it. `==` is refused. Of about 7,000 queries that put each type into each form, none is answered that PostgreSQL rejects.
What the proxy shares with the planner is part of [W200](W200-what-postgresql-rejects-was-answered.md): an error in a part that nothing uses, and a `smallint` that counts as an `integer` among a parameter's places.

**Test.** `a_query_of_an_empty_catalog_is_checked`, `an_ill_typed_query_of_the_catalog_is_refused` and `a_parameter_that_postgresql_cannot_type_is_refused` in `trefoil/tests/postgres.rs`, against PostgreSQL.

**Cost.** Those errors. Up to eight more plans for `$1 IN (a, b)`, and one for each nested place. A catalog's `LIMIT` must be a plain count.
A query of an empty catalog with a form that the translation lacks is refused, such as `FROM pg_index, unnest(indkey)`, `'public'::regnamespace`, a fraction, or psql's `\dAc`, which was told that there are no operator classes.
What else psql 15, JDBC 42.5, RPostgreSQL and SQLAlchemy 1.4 to 2.1 asked with success is answered as before.
