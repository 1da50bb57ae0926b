# W301. An array of rows was compared like a list

**How it showed.** `(a, b) = ANY (ARRAY[(1, 1)])` was NULL where `b` is. PostgreSQL says false, so `<> ALL` lost rows.

**Cause.** It was taken for `IN`. PostgreSQL compares the members of an array as records, in which a NULL is a value.

**Fix.** It is refused, like other arrays.

**Test.** `judge/tests/behaviour/misread.slt`, against PostgreSQL.

**Cost.** That spelling. `IN` remains.
