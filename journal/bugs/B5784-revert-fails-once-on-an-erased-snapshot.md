# B5784 (open). `REVERT TABLE` fails once if patients have left the dropped table's snapshot

- **Found by** a model that tested the new saved tables. 0.4.0 does the same.
- **How it shows.** A table is dropped, and a patient withdraws. `REVERT TABLE` fails with "snapshot 1 is erased". The failed request has the snapshot made again, and a repeat works once that has ended. Nothing is lost, but the error does not say to repeat.
- **Cause.** The dropped table's lease still runs, so the parties call the snapshot unavailable until they have made it again. `is_retained` takes only a refusal for a no, and `brought_back` passes the failure on.
- **Why it is open.** Only its words tell this failure from an outage, after which a table must not come back without its lease. The parties' reply needs a variant for it.
- **Test.** `known_issue_revert_fails_once_after_a_patient_has_left_the_dropped_table_s_snapshot` in `trefoil/tests/dropped_tables.rs`.
