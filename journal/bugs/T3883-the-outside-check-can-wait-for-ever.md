# T3883. With `--backups`, the outside check could wait for ever

- **Found by** a model's run of `scripts/promises/run` with the seed 38802, once.
- **How it showed.** After a restore of all three parties, `batches` was repeated for eight minutes, with exit 3.
- **Causes.** `restore_several` took the killed parties' backups to have one head. One had a rewrite more, for which backup.md prescribes `--up-to`. The product did as documented.
  And a repeated call was given up only once the load was over, while the thread that ends the load was the one that repeated it.
- **Fix.** The fault backs up all three parties, and restores none if one alone has the newest snapshot. The load counts as over ten minutes after its planned end at the latest, so a call that never succeeds is a breach.
- **Tests.** Both are in `scripts/promises/test_waits.py`, with stand-ins for the network, and both failed before.
- **Left.** No load goes on through a restore with `--up-to`. The check makes that restore only at its end.
