# L2216: A detached query on a saved table was lost in one party's fault

**Found by** a model's review of the ledger and of the protocol.

**How it showed.** After a lost disk, or a `DROP TABLE` and a restart, `fetch` exited 2 for good.

**Cause.** Only a client can have a table stored again, and the parties plan a ticket alone. A missing table failed the ticket, and one `fetch` spent all three tries on it.

**Fix.** A missing table leaves the ticket waiting, and `fetch` has the table stored before any try is spent. The test showed a second cause: a table that is made from another missing table could never be stored, since the outer table's setting came last in the text.

**Test.** `a_result_on_dropped_tables_of_a_replaced_snapshot_outlasts_a_party_s_disks` and `a_query_on_a_dropped_table_outlasts_a_restart` in `trefoil/tests/claims.rs`.
