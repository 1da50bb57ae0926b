# W31. Errors where PostgreSQL answers

**How it showed.** `TO_DATE` of a text with a time or another separator, a subquery that `COALESCE` never needs, a tab before an integer,
and `1e20 * 1e20`.

**Cause.** Each was stricter than PostgreSQL.

**Fix.** The first three are answered. A number of over 38 digits still cannot be shown: it is refused before the query runs if every value
would be so, and is otherwise an error, which docs/sql.md lists with what is left of `TO_DATE`'s.

**Test.** `judge/tests/behaviour/front_end.slt`, against PostgreSQL.

**Cost.** Some gates in `TO_DATE` and in a cast of a text to an integer.
