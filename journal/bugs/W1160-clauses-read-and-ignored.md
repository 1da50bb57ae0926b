# W1160: `INHERITS` was read and ignored

**How it showed.** With 60 rows in a table and 40 in one that inherits from it, `COUNT(*)` of the first gave 60. PostgreSQL gives 100.

**Cause.** `ddl.rs` read three of the sixty fields of the parser's `CreateTable`, and three of `CreateIndex`.

**Fix.** `schema/src/clauses.rs` takes both statements apart with no `..`, and a new schema is refused for whatever nothing handles.
A stored schema still loads. Queries of the tables whose rows would differ are refused until the schema is changed.

**Test.** `schema/tests/ddl.rs`, `judge/tests/behaviour/misread.slt`.
