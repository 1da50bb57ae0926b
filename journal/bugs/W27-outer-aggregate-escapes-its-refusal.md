# W27. An outer aggregate escaped its refusal

**How it showed.** `(SELECT COUNT(DISTINCT (e.a, e.b)))` gave 120 rows for one.

**Cause.** The check looked at converted columns, and at one kind of aggregate.

**Fix.** The binder refuses any aggregate whose innermost column is of an enclosing query.

**Test.** `judge/tests/behaviour/front_end.slt`, against PostgreSQL.
