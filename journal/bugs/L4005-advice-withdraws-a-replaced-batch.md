# L4005. The advice withdrew a batch whose replacement could not come

- **Found by** a model's test of 2fc72f49.
- **How it showed.** One of two successive replacements had no receipt. Sent anew, the last brought deleted rows back.
- **Cause.** The client guessed a hospital's history from local files, and replayed it.
- **Fix.** [The replay is gone](../after-a-restore.md). The refresh has only the present rows.
- **Test.** `no_deleted_row_comes_back_when_one_of_two_lost_replacements_has_left_no_receipt` in `trefoil/tests/after_a_restore.rs`.
