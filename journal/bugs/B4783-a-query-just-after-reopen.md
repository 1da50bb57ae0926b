# B4783. Just after `reopen`, a query exited 3 and asked for `reopen`

- **Found by** a model's test on running nodes.
- **Cause.** The command ends once its decision is in the catalog, which the coordinator reads four times a second. A query waited for witnesses, hospitals and timelines, but not for that.
- **Fix.** While a gap is open, a query reads the decision itself, and then waits as it does for the others.
- **Test.** That of [B4782](B4782-dev-up-named-no-obstacle.md).
