# S5301. Person-time on dates showed one patient's days

- **Found by** a model that tested 295a1301 for privacy.
- **How it showed.** In self-service, `SUM(LEAST(t1, t0 + 365) - t0)` showed 39 times 365 and the 59 days of the one patient with an event. The same sum on numbers of days was withheld.
- **Cause.** The policy took `LEAST`, `GREATEST` and `COALESCE` apart only for numbers. It also counted who loses a value, and not who brings one in beside another column's.
- **Fix.** One rule for all types, on [the ways into a value](../ways-into-a-value.md): each must be taken, and missed, by no patient or by enough.
- **Test.** `judge/tests/policy/weights.rs`.
