# S4011. The condition of a `LEFT JOIN` dropped one patient's row unmasked

- **Found by** a model's test of 2fc72f49, on running nodes.
- **How it showed.** Self-service gave a sum over `people LEFT JOIN visits ON ... AND ward <> zip`. Beside the plain sum it told one visit's charge.
- **Cause.** The policy counted what the conditions of inner and semi joins drop, and no others.
- **Fix.** The rule of [lost values](../lost-values.md).
- **Test.** `nor_any_that_a_join_loses` in `judge/tests/policy/lost_values.rs`.
