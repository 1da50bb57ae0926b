# T3883 (open). With `--backups`, the outside check can wait for ever

- **Found by** a model's run of `scripts/promises/run` with the seed 38802, once.
- **How it shows.** After a restore of all three parties, `batches` was repeated for eight minutes, with exit 3.
- **Cause.** `restore_several` takes the killed parties' backups to have one head. One had a rewrite more, for which backup.md prescribes `--up-to`. The product did as documented.
- **Open.** No fix was tried. It has no test, since it needs a kill within one commit.
