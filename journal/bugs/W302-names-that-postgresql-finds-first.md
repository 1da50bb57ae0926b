# W302. A name meant something that PostgreSQL looks for later, or not at all

**How it showed.** `SELECT t.n AS u, COUNT(u) FROM t LEFT JOIN u ...` counted `n`, where PostgreSQL counts the rows of `u`. `xmin` or `ctid` meant an outer column or an alias.
`public.t.n` meant an inner alias `t`. And in `(SELECT UNNEST(...) WHERE unnest = 8)`, the name hid an outer column.

**Cause.** The binder knew neither whole rows nor system columns, dropped the schema, and gave a name to a series that it moved to `FROM`.

**Fix.** The first three are refused where the name could mean both (`sql/src/bind/scope.rs`). The series has a name that the query does not use.

**Test.** `judge/tests/behaviour/misread.slt`, against PostgreSQL.

**Cost.** An alias that is also a table's or a system column's name cannot be used later in its `SELECT`, except in `ORDER BY`; the first also in `GROUP BY`.
