# W3020. `EXECUTE` dropped the offset of a `timestamptz`

- **Found by.** A model that tested the shell and the proxy.
- **How it showed.** A count was 14 for 9.
- **Cause.** The value was cast to `timestamp` unchecked, and a type's name was cut at its parenthesis.
- **Fix.** A quoted value is checked as a bound one is. Another is taken only in UTC, and if it is a date or a timestamp. Only the precision is cut from a type's name.
- **Test.** `postgres::execute_drops_no_offset`.
