# B6080. After lost disks, the rewrite of a refresh had its hospital's uploads refused

- **Found by** a model's run of `scripts/promises/run --combined --orders --seed 486004`, at 3bb1f89e (P5).
- **How it showed.** A hospital had refreshed, and a quarter of an hour later withdrew patients. Each upload after that exited 2, since it "was begun before your refresh". It had not been. Nothing was lost.
- **Cause.** Two parties had lost the refresh's place with their disks. They then go by the log, and look for a refresh after the hospital's last change. The entry that rewrote the refresh's batch without the patients lists that batch again, and passed for one.
- **Fix.** Only the entry that first added a batch counts (`forbidden_by` in `ledger/sequence.rs`). The other readers of refreshes go by a batch's fate, or look only at pending changes.
- **Test.** `the_rewrite_of_a_refresh_whose_place_is_lost_refuses_no_later_upload`.
