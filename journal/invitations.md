# Invitations that no disk can bring back

**Problem.** Each of 218 members needed three operators to take out their roots, at enrolment and every year. ed4d51c had a registrar, but noted a used invitation in the catalog alone, so an old catalog let it serve twice.

| where the use is noted | serves twice after |
| --- | --- |
| the catalog (ed4d51c) | an old or empty catalog |
| catalog and store | both go back, as in every restore |
| those, with the invitation tied to [the disks' lineage](backup.md) | both go back by an image |
| a certified record | all three go back |
| nowhere: the invitation names the member's key | nothing; but the member must send that key first, which is the old application |
| **the invitation itself is only in the coordinator's memory** | nothing that a disk holds |

Only the last was built. It costs a new invitation if a coordinator restarts between `invite` and `accept`. Renewals need no state, and outlast everything but new keys.

**The registrar is off unless asked for.** It saves three uses of a root for each member and year. But two certificates prove authorship to the third party, so the thief of a coordinator's settings, with a corrupt party,
could forge a researcher's endings there. No existing network gets that by renewing its settings. ed4d51c could revoke a registrar's key; we left that out, since the same theft takes the signing key, and the root is then replaced.

Unlike ed4d51c's, a registrar refuses a network file that is not in force before it uses the invitation up (S22), and a profile that is written over keeps its approvals and earlier keys (B7).

**A model's review** found that the client believed any network file that vouched for itself, so a corrupt party could have had a hospital send it all three shares. Invitations now name the file, and a renewal dials under the old roots.
It also found that all invitees shared one allowance of connections.
