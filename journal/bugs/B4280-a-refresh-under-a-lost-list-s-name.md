# B4280. A refresh under a lost list's name left a step that was refused

- **Found by** a model's test of the procedure after a restore.
- **How it showed.** The list `out` and its end are lost, and a snapshot is retained. The hospital names its refresh `out`. `batches` still advised `withdraw --name=out`, which exits 2, and `reopen` waited for that hospital.
- **Cause.** `dues_for` in `continuity/hospital_record.rs` asked for the list under its old name, which the log now had for rows.
- **Fixed.** The list is then due under `out-again-` and a digest of the loss, which no other list has by accident. Refusing the name would not do, since a machine without the receipts can take it before any loss is reported.
- **Not tried.** A new list that takes a lost list's name, with other patients, counts as that list sent again.
- **Test.** `a_lost_list_whose_name_a_refresh_has_taken_still_leaves_the_retained_snapshots`.
