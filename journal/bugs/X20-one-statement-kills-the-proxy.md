# X20. One statement killed the proxy

**How it showed.** A chain of 100,000 `OR`s overflowed its stack, and a row limit of 2^31 − 1 asked for 86 GB.

**Cause.** Every statement was parsed on a small stack, to see if it asked about the catalog. `pgwire` reserves room for the whole limit.

**Fix.** Only a short statement that names something of the catalog is parsed there, on a large stack, and SQLite has a bound on its steps. A limit
over 2^25 rows counts as none.

**Test.** `no_statement_ends_the_proxy` in `trefoil/tests/postgres.rs`.
