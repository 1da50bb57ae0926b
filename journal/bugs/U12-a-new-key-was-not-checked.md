# U12 (open in part). A new unique key was in force over rows that shared it

- **Found by** a model that read what W4440 had left.
- **How it showed.** Two batches have one `id`, and the operators add `PRIMARY KEY`. Both rows count, and no researcher is told.
- **Cause.** Stored rows were not checked, for fear of the bit that this opens, and of one hospital holding the change up.
- **Options.** To refuse queries until every hospital has refreshed would make each new key an outage. To hide the key until then would leave the signed schema saying what is not so. PostgreSQL refuses the key, and so do we.
- **Fix.** The merge that brings a key first checks each hospital's stored rows, with the circuit that checks a withdrawal of deletions. The change waits until they pass, and all else goes on. [The argument](../../crates/ingest/README.md#unique-keys-across-batches-srccorrectionsrepeatsrs) is that all three operators must sign the key, and together they could read the rows anyway.
- **The same mistake elsewhere.** A refresh or a first batch skipped the parties' check, although it might have been encoded before the key. And a withdrawal could bring back a row that was older than the key. Both are checked now.
- **Costs.** The check reads all raw batches of the table, so its plan grows with their number (X3402). It was not timed. Rows that share a key of 0.4.0 now hold up the withdrawal of their table's corrections, until they are updated or refreshed.
- **What stays.** A key that 0.4.0 added over rows that share it is in the schema, and those rows all count, as they are stored. Dropping the key and adding it again checks them.
- **Nothing relies on such a key.** Two hospitals may always share a key, so no plan, policy or cohort takes one to be unique (`records_that_share_an_id_and_a_day_are_told_apart`). New rows are checked against all stored ones. An answer is therefore that of the stored rows.
- **Why the parties do not act on it.** Nobody but the hospital knows which of two rows is right, so they cannot drop one. To refuse the table until it is checked, or once it has failed, would make an upgrade close data that 0.4.0 answered from, and retained snapshots for good. To hold `finalize` back would leave both rows in answers just the same.
- **Tests.** `a_schema_gains_a_key_only_once_no_stored_rows_share_it` and `a_refresh_or_a_first_batch_that_waits_while_the_schema_gains_a_key_is_checked`. `known_issue_rows_that_share_a_key_of_0_4_0_both_count` opens what that release has left.
