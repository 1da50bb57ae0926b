# K1820. An image of a disk vouched for a restored party

**How it showed.** In [the review of backups](../review-of-backup.md). A patient withdraws. Party 0 is then restored from an earlier backup, party 1 starts from an earlier image of its disks, and party 2 hides the withdrawal.
Party 0 closed its gap by itself, and the patient was in answers again.

**Cause.** A lineage is on the disk, so an image has it too. No stored fact can tell a party that has gone back from one that was merely down since then.

**Invariant.** A gap closes by itself only on the word of two processes that have run without a break since they were caught up with the restored party's old disks.

**Fix.** A coordinator that is caught up notes, in memory alone, the lineages that the others show. A restored party needs its own among them at both. One of the two is honest.
It had then learnt all that the restored party knew, and nothing was confirmed afterwards without it.

**Cost.** If another party's coordinator restarts, fails over or switches releases while the restored party is away, `reopen` is needed although nothing may be lost. That cannot be avoided:
both honest parties are then in exactly the state of the attack. `status` says so, and the operators can settle it by asking each other.

**Not covered.** A machine that is resumed with its memory from before. And two honest parties that both go back without `restore`, which leaves no gap.

**Test.** `a_party_that_comes_back_from_an_image_of_its_disks_is_no_witness`.
