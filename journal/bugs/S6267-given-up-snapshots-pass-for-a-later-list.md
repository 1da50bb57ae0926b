# S6267 (open). An answer that gives up snapshots and names nobody makes good a list that is reported later

- **Found by** a model that tested the fixes of lists and restores.
- **How it shows.** An uploader answers with `--give-up-snapshots` and empty opt-outs, for its own ended list. Another machine then reports a lost list that was in force. `batches` exits 0, and that patient is in answers. It takes a hospital's wrong word.
- **Cause.** In `made_good_by`, any answer that gave up snapshots counts as naming somebody, also for a loss that was not in its question.
- **Test.** None yet, and no fix has been tried.
