# W3400. Withdrawing a deletion left two rows of one `PRIMARY KEY`

**Found by** a model's test of the fixes of keys.

**How it showed.** A row was deleted, its key was used again, and the deletion was withdrawn or replaced. Both rows then counted. In a window, a batch that repeated a key was also taken if a later deletion shared its merge.

**Cause.** Only new rows were checked, and only against what stays at the end of their entry.

**Fix.** A change that undoes deletions has a bit of its own in the check of keys, and is refused if a checked row would get an equal. Each batch is judged without the lists that were sent after it.

**Test.** `no_deleted_row_comes_back_once_its_unique_key_is_taken` in `trefoil/tests/repeats.rs`, and `coordinator/src/ledger/tests/histories.rs`.
