# C704. psql's `\dfn` and `\dft` failed

**How it showed.** They had listed no functions, and since [C303](C303-proxy-answered-what-postgresql-rejects.md) ended with "'pg_catalog.trigger' is not a valid regtype".

**Cause.** C303 computes casts of constants first, and that type has no number here.

**Fix.** Like the name of a catalog, it is cast only if a row reaches it.

**Test.** `psql_python_r_and_jdbc` in `trefoil/tests/postgres.rs`.
