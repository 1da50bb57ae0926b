# L3760. A party on empty disks said that it had no backup

- **Found by** a model's test of the operators' tools, by reading, and then shown on running nodes.
- **How it showed.** Parties 0 and 2 backed up a batch, which was then rewritten. Parties 0 and 1 lost their disks, and were started before any restore. Party 2's next backup dropped the old sharing, and had no snapshot in common with party 0's.
- **Cause.** A catalog with no inventory was taken to mean that no backup had been taken.
- **Fix.** A party notes snapshot 1 in its catalog before it signs that. Only a catalog with this note may say that there is no backup. Any other gives no answer, so the others keep all sharings.
- **Test.** `a_backup_waits_for_a_party_that_was_started_on_empty_disks`.
- **Cost.** One more cell, `backup/first-snapshot`. After a party has lost its catalog, the others' backups keep erased patients until it backs up, or until `--erase-now`. Each run says so.
- **Limit.** A catalog from an image that is older than the party's first backup has the note too, and denies that backup until the next run.
