# W2107. `batches` gave lost changes in the wrong order

**Found by** a model's review of operations and of a record of requests.

**How it showed.** Following its order brought withdrawn patients back.

**Cause.** A receipt has the snapshot, but no place within it.

**Fix.** The place is saved beside the receipt. Older receipts are sorted as their entries were.

**Test.** `changes_of_one_snapshot_are_named_as_its_entry_had_them` in `client/src/upload/receipts.rs`.
