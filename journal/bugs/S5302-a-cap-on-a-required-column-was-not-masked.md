# S5302. A cap on a required column took one patient's value unmasked

- **Found by** a model that tested 295a1301 for privacy.
- **How it showed.** `SUM(days) - SUM(LEAST(days, 365)) + 365` showed one patient's stay of 777 days, if `days` could be neither NULL nor zero.
- **Cause.** `lost_in_cell` passed over a value that every row has, and took it that other counts had those rows. They had them only for a `FILTER` or a `CASE` at the top.
- **Fix.** The exception is gone. See [the ways into a value](../ways-into-a-value.md).
- **Test.** `judge/tests/policy/weights.rs`.
