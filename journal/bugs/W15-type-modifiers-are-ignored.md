# W15. Type modifiers were ignored

**How it showed.** `::timestamp(0)` did not round, nor did `::interval(0)` or `::interval day`.

**Cause.** The binder matched the parser's structures with `..`.

**Fix.** They are refused. The binder now takes apart in full every structure that it accepts, so a field that it does not handle is a
refusal.

**Test.** `judge/tests/behaviour/front_end.slt`, against PostgreSQL.
