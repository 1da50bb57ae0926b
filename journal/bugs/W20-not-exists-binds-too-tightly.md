# W20. `NOT EXISTS` bound too tightly

**How it showed.** `NOT EXISTS (..) IS NULL` was false.

**Cause.** The parser takes the two words for one.

**Fix.** `EXISTS (..)` is put in parentheses before the parser sees it (`sql/src/tokens.rs`).

**Test.** `judge/tests/behaviour/front_end.slt`, against PostgreSQL.
