# S5742. A list overtook a waiting deletion, and the patient's key stayed

- **Found by** a model that tested the erasure of keys. No release let a list overtake.
- **How it showed.** A `--delete` of a patient's row waited for the upload window. `withdraw --patients --wait` then said "erased", and the stores still had the key.
- **Cause.** Since [B5660](B5660-a-list-waited-for-the-window.md) a list passes such uploads. The old batches were rewritten at once, so the deletion's key named no row when it went in.
- **Fix.** In a network with a window, a batch is not rewritten while its hospital has a checked upload waiting. `--wait` takes that upload along, as before. Without it, the rewrite follows the window's merge. A stuck upload holds a rewrite up for a day past its time at most, and its keys then fall under [S5661](S5661-a-key-that-names-no-row-stays.md). So do those of a deletion that is still arriving when the rewrite begins: to wait for that would make `--wait` give up on a long upload.
- **Test.** `a_rewrite_waits_for_a_deletion_that_its_list_has_passed_in_the_window` in `coordinator/src/ledger/erasure.rs`.
