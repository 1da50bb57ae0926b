# S5300. The keys of an erased patient's updates and deletions stayed

**Found by** a model that tested real processes.

**How it showed.** After `withdraw --wait`, the rewritten batches still gave the visit numbers of the patient's updated and deleted rows, and a diagnosis that was a part of the key.

**Cause.** The rewrite passed over a list whose key lacks the patient column.

**Fix.** An entry goes if all rows with its key are erased. [The design](../erasing-keys.md) has the options, the cost and what stays.

**Test.** `an_entry_goes_just_if_all_rows_with_its_key_go_and_no_row_comes_back` in `ingest/tests/timeline/erasing.rs`, and `crates/trefoil/tests/erasure.rs`.
