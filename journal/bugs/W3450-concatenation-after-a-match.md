# W3450. `a ~ b || c` had another answer than in PostgreSQL

**Found by** a model's comparison of all pairs of operators with PostgreSQL.

**How it showed.** `SELECT 'ab' ~ 'a' || 'b'` was true. PostgreSQL gives the text `trueb`, and rejects the same in a `WHERE`.

**Cause.** The two operators have one precedence in PostgreSQL. The parser binds `||` more tightly.

**Fix.** The form is refused, as `-a ^ b` is, since PostgreSQL's reading is seldom what was meant. Either reading can be written with parentheses.

**Test.** `judge/tests/behaviour/slips.slt`.
