# S3583. A little noise hides a small cell from a model's checks

**Found by** a model's test of the fix of S2513.

**How it showed.** `ev ~ d1 + d2` is withheld if the reference group has one event. `ev ~ I(d1 * 100 + f) + d2` was answered, and its intercept told of that event.

**Cause.** `any_marks_a_few` in `models/src/contrasts.rs` asked only whether the other rows are singular.

**Fix.** The other rows of the outcome must keep over 1/32 of every combination's squares. Noise that passes this is no longer little, but it can still be chosen: see [S2513](S2513-a-model-tells-of-a-few-patients.md).

**Cost.** In a simulation of 600 designs of each size, with 2 to 6 normal, uniform, log-normal or binary covariates, the check withholds these shares. An eighth, as in `any_is_narrow`, would cost too much.

| patients of the outcome | 15 | 25 | 40 | 80 |
| --- | --- | --- | --- | --- |
| before | 5% | 0 | 0 | 0 |
| 1/32 | 37% | 3% | 1% | 0 |
| 1/8 | 72% | 25% | 13% | 2% |

**Test.** `noise_hides_no_cell_of_a_few_events` in `judge/tests/models/attacks.rs`.
