# S5548. A restore undid an erasure that `--wait` had confirmed

- **Found by** a model.
- **How it showed.** The backups were taken between a list and its `--wait`. After the restore the hospital's statement was true, and the patient's shares stayed in a batch that rested for a week.
- **Cause.** A rewrite has no receipt, and only the proposer's memory knew that somebody had waited.
- **Fixed.** A batch whose shares are older than the proposer's last restore does not rest. That costs each batch one early rewrite at most.
- **Tests.** `an_erasure_that_a_restore_has_undone_is_made_again_at_once`.
