# L320. A flipped bit in one party's catalog was believed, though its store had the sound copy

**How it showed.** In the check of promises. One bit of one value changed while the party was down. A kept snapshot was then "lost", `fetch` exited 2 and the sound result was deleted,
or `audit` exited 4 (P29, P41, P44, P63).

**Cause.** Neither SQLite nor etcd has checksums for its values, and ours had none but `vouched`. Whatever still decoded was merged with the store's copy, or preferred to it.

**Fix.** Every cell gets a checksum, in one layer over both kinds of catalog (`store/src/catalog/checked.rs`). A damaged cell reads as empty, which nothing decodes from, so its reader turns to the store or the other parties.
A page of the audit log takes the store's copy of a damaged record.

**Tests.** `no_flipped_bit_is_believed_and_old_or_damaged_cells_can_be_replaced` in `store/tests/catalog_in_a_folder.rs`; `a_flipped_bit_in_each_cell_of_a_catalog_costs_no_hold_result_or_audit_record` in `trefoil/tests/keeping.rs`.

**Cost.** 16 bytes a cell. A cell of an earlier release has no checksum until it is next written.
