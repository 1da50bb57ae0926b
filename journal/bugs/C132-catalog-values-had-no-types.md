# C132. Values in a query of the catalog had no types

**How it showed.** `HAVING COUNT(*) > '3'` and `attnotnull IN ('t')` found nothing. `attrelid::regclass || '.'` was `16384.`, as a `regclass` or a Boolean was
a number in any subquery or `UNION`. `array_agg` gave JSON, `current_date - 1` a year, `0.1 + 0.2` a float, and a subquery of several rows its first.
`attlen` was always -1.

**Cause.** C103 mended casts, and told a type only by the look of one expression. All else was passed to SQLite, whatever it meant there.

**Fix.** Each expression has a type (`proxy/src/catalog/types.rs`), by which quoted constants are read and results are shown. A form or a function that is
not listed there is refused.

**Test.** `a_value_keeps_its_type_throughout_a_query_of_the_catalog` in `trefoil/tests/postgres.rs`, against PostgreSQL.

**Cost.** Some queries of the catalog that happened to be right are refused, such as those with `LAG`, a row of values, or one name for two types.
