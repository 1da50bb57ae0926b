# C303 (open in part). The proxy answered what PostgreSQL rejects

**How it showed.** Of 6,920 queries that put each type of the catalog into each function and operator, about 1,500 were answered that PostgreSQL rejects, such as `MIN(attnotnull)`,
`attrelid + 1` and a column that is not grouped. So were `$1 < x + id * $1` and `$1 IS NULL` with an untyped parameter.

**Cause.** SQLite has few rules, and the translation checked only what could change a value. A parameter took the type of its first place, though PostgreSQL
types another place on the way, and demands the same.

**Fix.** An `oid` and a `"char"` are types of their own, each function has its signatures, and names, groups and joins are checked (`proxy/src/catalog/clauses.rs`).
The places of a parameter that PostgreSQL reaches before it has a type must agree (`proxy/src/untyped.rs`).

**Still open.** About 40 of those queries are answered, with what they plainly mean: `==`, and some arguments of the functions that are always NULL here. A query that starts from a catalog which is always
empty, such as `pg_index`, gets no rows and no check: drivers write those with arrays and functions that the translation lacks, so it cannot tell them from wrong ones.
Its columns are all described as texts, and a `*` as one column. A list of those catalogs' columns would catch a wrong name, but no wrong type or function.
As in W200, a `smallint` counts as an `integer` among a parameter's places.

**Test.** `an_ill_typed_query_of_the_catalog_is_refused` and `a_parameter_that_postgresql_cannot_type_is_refused` in `trefoil/tests/postgres.rs`, against PostgreSQL.

**Test of the rest.** `known_issue_a_query_of_an_empty_catalog_is_not_checked`, in the same file.

**Cost.** Those errors. Up to eight more plans for `$1 IN (a, b)`, and one for each nested place. A catalog's `LIMIT` must be a plain count.
