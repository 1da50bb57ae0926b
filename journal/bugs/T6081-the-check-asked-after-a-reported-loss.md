# T6081. The outside check demanded an answer that the manual withholds

- **Found by** a model's run of `scripts/promises/run --combined --orders --seed 486004`, at 3bb1f89e (P27 and P175).
- **How it showed.** After all three parties had gone back to older backups, the last census exited 3 for two minutes: hospital 1 "has not answered in full since it lost changes in a restore".
- **Cause.** The check's own `trefoil batches` had just reported those losses. No query reads a hospital's rows from then until it has refreshed, and the check's hospitals do not.
- **Fix.** The census comes before the reports, and is compared as before. A second one after them must exit 3 if a loss was reported, and must be answered if none was.
- **Test.** The self-test's `answered_after_a_reported_loss`.
