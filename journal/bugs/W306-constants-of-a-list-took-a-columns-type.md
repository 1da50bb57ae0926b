# W306. The constants of a list took the type of its columns

**How it showed.** `'010' IN ('10', n)` was true, and so was `'a'::text IN (c, 'a ')` beside a `CHAR(n)`. PostgreSQL compares the two constants as texts.
A `GROUPING` in a list passed for a constant.

**Cause.** [W102](W102-members-of-a-list-had-one-type.md) refused such lists only for floats and timestamps.

**Fix.** They are refused too, and a `GROUPING` is a column.

**Test.** `judge/tests/behaviour/misread.slt`, against PostgreSQL.

**Cost.** That refusal.
