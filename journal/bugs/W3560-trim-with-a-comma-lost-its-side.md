# W3560. `TRIM(LEADING s, '0')` trimmed both ends

**Found by** a model's review of the fixes of SQL. It came with the fix of [B2427](B2427-everyday-forms-were-refused.md), and was never released.

**How it showed.** `'00120'` became `'12'`, where PostgreSQL gives `'120'`.

**Cause.** The parser drops the side when the characters follow a comma.

**Fix.** `sql/src/tokens.rs` spells that form as `LTRIM`, `RTRIM` or `BTRIM` before the parser reads it. So `TRIM(LEADING FROM s, '0')` is answered too.

**Test.** `judge/tests/behaviour/everyday.slt`, against PostgreSQL.
