# S5562. Ties padded the way of `GREATEST`

- **Found by** a model that tested the fix of S5301.
- **How it showed.** `SUM(GREATEST(days, 30))` showed one patient's 97 days, since most fills are for exactly 30. 0.4.0 does the same.
- **Cause.** A row that tied with the constant counted as bringing its own value in.
- **Fix.** A way is a term only where no other alternative ties with it. That masked too much at first ([B6542](B6542-a-few-at-the-cap-withheld-a-sum.md)).
- **Test.** `rows_that_lose_or_tie_pad_no_way` in `judge/tests/policy/weights.rs`.
