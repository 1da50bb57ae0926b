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

## A revision's schema

A revision was merged under the newest schema, since later lists are encoded in that.

| option | verdict |
| --- | --- |
| Plan queries with the origin's public tables | Column types would still change answers. |
| Convert later lists backwards | Each encoding needs a new range check in the circuit, or patient 1031 passes for patient 7. |
| Rewrite the batches first, and leave those lists out | Chosen. A rewrite keeps each batch's schema, and no circuit is new. |

**Cost.** After a change of schema, a revision waits for rewrites that would otherwise have come within a week.
