# W3020. `EXECUTE` drops the offset of a `timestamptz` parameter
- **Promise.** P14, P269, P273.
- **Shows.** In UTC, through the proxy: `PREPARE p(timestamptz) AS SELECT COUNT(*) FROM v WHERE ts >= $1; EXECUTE p('2020-01-01 10:00:00-05')` gives 14, and PostgreSQL 9.
  Also when the type is inferred (`date_trunc('year', d) = $1`: 13 for 0), and in Berlin's zone (`SELECT $1::timestamp` of `12:30+00` gives 12:30 for 14:30; a skipped 02:30 stays). Bind refuses such values.
- **Cause.** `proxy/src/connection.rs`, `executed` (its last statement), builds `Literal { constant, ..parameter.null() }`. That casts to `timestamp` (`parameter.rs`, `cast_to`), and skips the zone check in `Parameter::literal`.
- **Same place.** `prepare_by_sql` cuts a type's name at `(`. So `timestamp(3) with time zone` becomes `timestamp` (offset dropped: 10 for 6), `float(10)` becomes `float8` and not `real` (`x = $1` with 0.1: 4 for 0), and `varchar(5)[]` is no array (refused).
- **Fix.** In `executed`, put a quoted constant of a `timestamptz` parameter (or array) through `Parameter::literal`, and refuse other expressions. Cut out only the parentheses of a type's name, and map `float(1..24)` to `real`.

Open. Found by a model's test of the clients. Its script is not in this repository.
