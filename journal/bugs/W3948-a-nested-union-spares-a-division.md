# W3948. A nested union spared `1 / 0`, where PostgreSQL fails

- **Found by** a model's test of 2fc72f49. Only its title survived. Of 1,500 random nested unions, 15 showed it.
- **Cause.** PostgreSQL keeps all outputs of a `UNION ALL` that it plans as a whole. The fix of [B3781](B3781-a-union-under-a-false-where.md) knew that for a sorted or limited union in `FROM`, but not for one that is an operand of another.
  It also missed a `UNION`, `INTERSECT` or `EXCEPT` among the operands, and took a union of constants for a single row in a join.
- **Fix.** One function ends every subquery that is planned by itself, in either place (`sql/src/convert/folding.rs`).
- **Test.** The last sections of `judge/tests/behaviour/unreached.slt`.
