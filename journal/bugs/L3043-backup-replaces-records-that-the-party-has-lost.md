# L3043. A backup deleted the only copy of records that the party had lost

**Found by** a model's test of the operators' tools.

**How it showed.** All three went back to disk images from before a lease and a query. The next backups exited 0, and dropped both.

**Cause.** A run compared the log, full audit pages and schemas with the last backup's, and nothing in the catalog.

**Fix.** It also compares the certified records that are never forgotten, the members, the release's certificate and the audit log's tail. The last index has those cells, so earlier releases' backups are covered.

**Test.** `no_backup_drops_a_lease_or_an_audit_record_that_only_the_last_one_has` in `trefoil/tests/backup/reruns.rs`.
