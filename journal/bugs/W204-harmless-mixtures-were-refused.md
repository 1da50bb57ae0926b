# W204. Two harmless mixtures of types were refused

**How it showed.** `COALESCE(state, 'unknown')` of a `CHAR(2)` could not be shown since W11, and `n IN (DATE_PART('day', d), 7)` was refused since W102.

**Cause.** Both refusals were wider than their reasons. A constant that fills the width needs no padding, and every `integer` is a float.

**Fix.** Both are answered. A shorter constant is still refused, since it may equal a padded value, and so is a `CHAR(n)` beside another text: the front end does not tell `varchar` from `text`.

**Test.** `judge/tests/behaviour/corners.slt`, against PostgreSQL.

**Cost.** None.
