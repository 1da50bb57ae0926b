# L3043: a backup deletes the only copy of leases and audit records that the party has lost

**Promise.** P293 (a backup fails without deleting if the party has lost what the last backup has), P200.

**How it shows.** The parties go back to disk images from after the last snapshot, but from before a lease and a query. Their backups have both. The next scheduled `backup` exits 0 at all three, and deletes the last run.
A restore then has neither the lease nor the audit record. Without that run it has both. It takes all parties' going back for the loss to be final, but each party's check is missing by itself.
By reading, the same goes for a study's withdrawal, the list of members and the release's certificate.

**Cause.** `store/src/backup/take.rs:59` and `:203` compare only the log's head, full audit pages and schemas. `mirrored::ROOT` and the audit log's tail are not compared.

**Proposed fix.** Note the audit log's head and the ids of the records that are never forgotten in the index, and ask for `--accept-loss` if the party lacks one.

Script: `L3043-backup-replaces-records-that-the-party-has-lost.py` (needs `tool_operators.py` beside it). Exit 1 at 6f922d06, and 0 with `--control`.

Open. Found by a model's test of the operators' tools. Its script is not in this repository.
