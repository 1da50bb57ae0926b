# S5561. Rows that lost padded a patient's `MIN` or `MAX`

- **Found by** a model that tested the fix of S5301.
- **How it showed.** A sum of `MIN(LEAST(event, day + 365))` showed one patient's days, if many others had the event in rows that were not their least. 0.4.0 does the same.
- **Cause.** A patient counted as having a term if any of their rows had it.
- **Fix.** A total that picks a row has a term only if it would differ without the rows that have it. That takes one more such total for each term.
- **Test.** `rows_that_lose_or_tie_pad_no_way` in `judge/tests/policy/weights.rs`.
