# W72: a quotient in `VALUES` was refused

**How it showed.** `VALUES (2 / 3.0)` ended with "anything but exact constants in VALUES is not supported", though both are listed in docs/sql.md.

**Cause.** A quotient is no constant of the tree.

**Fix.** Such a column is a `CASE` over the row's number. A computed float is still refused there.

**Test.** `judge/tests/numbers/scales.sql`.

**Cost.** None.
