# Backups and revisions beside rewrites

## What a backup keeps

A rewrite shares a batch anew, and each backup dropped the old sharing at its next run. With one missed night and two lists of patients, three backups had three sharings, and a hospital's whole history was lost.

| option | verdict |
| --- | --- |
| Keep the old sharing for a fixed number of runs | It fails when a party misses one more night, and delays erasure where nobody else backs up. |
| Keep it until the others' backups have passed the rewrite | The first proposal. Three backups can each be past it, and each have another sharing. |
| Keep old sharings in the stores until all have backed them up | `--wait` would take a night. |
| For each batch, keep the newest sharing in common | `--up-to` needs one snapshot for all batches. |
| Keep the newest snapshot in common with each other party | Chosen. |

The command asks the other coordinators itself, so no coordinator remembers another's word, and silence keeps everything.

**Costs.** Patients leave the two backups that run first one run later. While a party is silent or takes no more backups, each run keeps one more copy of each batch that was rewritten since the last, until `--erase-now`.

**Limits.** If a new batch is rewritten between its three first backups, they never had one sharing; only delaying the stores' erasure could mend that. The third backup fails instead, and so does one that may be the third because a party is silent. A catalog that comes back from an image tells of the backup that the party had at that time, until the next run.

### A new batch that is rewritten twice between its first backups

This is L2103. Backup A has two shares of the first sharing, B two of the second, and C two of the third. A second rewrite within a week takes a `--wait`, or a query on a retained snapshot of an earlier schema.

**No choice of what a backup copies can mend it,** as long as a rewrite draws fresh shares. A's are then independent of all later ones. They are of use only with the third share of the first sharing, or with something from which that follows.
`--wait` promises that no store has any such thing once it has exited 0, and B reads only its party's store, afterwards. The same holds for B and C. So either that promise gives way, or the rewrite waits for a second backup.

| attempt, on paper | why it fails |
| --- | --- |
| Keep only the third share of the old sharing, since one share says nothing | With A it gives the erased patient's rows, so the store has not erased them. |
| Keep the difference between the old and the new shares | With the new shares it gives the old ones. |
| Keep the old shares of all rows but the patient's | Which rows those are is secret, so every row must change. |
| Let a rewrite wait while exactly one backup has the batch | It is sound, but `--wait` then lasts until another operator's next backup, and for ever if that never comes. An erasure would depend on the weakest backup schedule. |
| The same, for an hour at most | It covers only backups that are taken together, and makes `--wait` fail its limit of two minutes without progress. |

**Shares that are not fresh could mend it, on paper.** Two of a batch's three shares are seeds. A rewrite could replace each seed by its hash, and have the parties move the result into the third share. An older backup then gives every later seed, and a store gives no earlier one, so an erasure would hold.
Of the two parties that hold the third share, one has backed up after some other party, which supplies the seed that it lacks. So any three backups would give the batch back.
That takes a new kind of task, in which two parties send a masked share and the third compares them. It also takes a stored format, and a restore that derives objects and may have to go back to the second backup's snapshot. It has not been built or reviewed, and it would help only in the hours before a fourth backup.

So the word stays honest instead: the third run exits 3, and a fourth makes the batch safe.

## A revision's schema

A revision was merged under the newest schema, since later lists are encoded in that.

| option | verdict |
| --- | --- |
| Plan queries with the origin's public tables | Column types would still change answers. |
| Convert later lists backwards | Each encoding needs a new range check in the circuit, or patient 1031 passes for patient 7. |
| Rewrite the batches first, and leave those lists out | Chosen. A rewrite keeps each batch's schema, and no circuit is new. |

**Cost.** After a change of schema, a revision waits for rewrites that would otherwise have come within a week.
