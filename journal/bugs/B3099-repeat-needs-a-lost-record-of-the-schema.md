# B3099. A lost batch cannot be repeated if its record of the schema is lost too

**Found by** a model, while it wrote the test of L3080.

**How it shows.** The parties go back to before an upgraded network's first upload, and finalize. The repeat of that upload then exits 3 each time, since no party has the record that its receipt names. The message offers `batches --give-up`, after which the rows are not compared.

**Cause.** `check_same_rows` encodes the rows under the receipt's schema, which it can get only from the parties.

**Fix.** Each upload and each listing saves the records beside the receipts, and the comparison reads them there first. A saved record is checked against its digest.
An earlier release's receipt gets its record at the first command after the upgrade. If the parties have lost it before then, no copy exists.

**Test.** `a_repeated_list_stands_just_if_it_did_at_first` in `trefoil/tests/lost_changes.rs`, whose image now lacks the record.

[The replay of lost changes has since been replaced](../after-a-restore.md), and its tests by those in `trefoil/tests/after_a_restore.rs`.
