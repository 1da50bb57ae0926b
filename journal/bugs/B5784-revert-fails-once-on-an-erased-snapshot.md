# B5784. `REVERT TABLE` failed once if patients had left the dropped table's snapshot

- **Found by** a model that tested the new saved tables. 0.4.0 does the same.
- **How it showed.** A table is dropped, and a patient withdraws. `REVERT TABLE` failed with "snapshot 1 is erased", and worked once the parties had made that snapshot again.
- **Cause.** Until then the parties call the snapshot unavailable, and only its words told that from an outage.
- **Fix.** A snapshot's `Identity` says whether it is erased. Such a table comes back at once, and `REPAIR TABLES` makes it readable.
- **Test.** `a_table_comes_back_after_a_patient_has_left_its_snapshot` in `trefoil/tests/dropped_tables.rs`. It was the test of the failure.
