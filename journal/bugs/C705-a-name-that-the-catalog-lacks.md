# C705. A name that the catalog lacks is not ambiguous (open)

**How it shows.** `SELECT typlen FROM pg_type, (SELECT 77 AS typlen) y` gives 77. PostgreSQL calls the name ambiguous, since its `pg_type` has that column too.

**Cause.** The proxy's catalogs have only the columns that clients read, and it does not know the names of the others.

**Tried.** [C701](C701-names-in-subqueries-of-the-catalog.md) closes the cases in which PostgreSQL gives another value. Its rule cannot reach this one without refusing every plain name of a subquery's column beside a catalog,
as in `FROM r JOIN pg_attribute ON attnum = n`. The fix is a list of all of PostgreSQL's columns of these catalogs, which has not been built.

**Test.** `known_issue_a_name_that_the_catalog_lacks_is_not_ambiguous` in `trefoil/tests/postgres.rs`.
