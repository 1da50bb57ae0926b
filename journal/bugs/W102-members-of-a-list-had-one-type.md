# W102. The members of a list were all compared as one type

**How it showed.** `day IN ('2020-01-31 12:00', stamp)` and `big IN (9007199254740992, n::float)` took other rows than PostgreSQL. So did `code = ANY (ARRAY['ab '])` of a `CHAR(n)`.

**Cause.** PostgreSQL compares each column of an `IN` list by itself, and gives the elements of an array their type before they meet the tested value.

**Fix.** An array's elements are unified first. An `IN` list with a column is refused where the common type would round or cut a member.

**Test.** `judge/tests/behaviour/corners.slt`, against PostgreSQL.

**Cost.** That refusal.
