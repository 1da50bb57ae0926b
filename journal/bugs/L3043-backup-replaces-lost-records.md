# L3043. A backup deletes the only copy of records that the party has lost (open)

- **Found by.** A model's tests of the operators' tools.
- **How it showed.** All three went back to disk images from before a lease and a query. The next backups exited 0, and dropped both.
- **Cause.** A run compares the log, full audit pages and schemas with the last backup's, but not the records or the audit log's tail.
- **Fix.** None has been tried. The proposal is to note the audit log's head and the lasting records' ids in the index, and to ask for `--accept-loss` if one is gone.
- **Test.** None yet.
