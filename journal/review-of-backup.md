# A model's review of backups and invitations

By a model that wrote neither. The first four were found by reading, and their author fixed them.

| finding | outcome |
| --- | --- |
| `enrol accept` and `enrol renew --network` believed any network file that vouches for itself. A corrupt party could have been all three parties to a hospital | an invitation names the file, and a later one is confirmed under the old roots. `trefoil/tests/enrolment.rs` |
| all invitees shared one allowance of connections, so one could block every enrolment | each has its own |
| a backup had the record of a merge's finished parts, and not their shares | left out |
| a party that comes back from an image of its disks still shows its lineage, so with a liar it closes a restored party's gap | [K1820](bugs/K1820-an-image-of-a-disk-vouched-for-a-restore.md) |

`trefoil/tests/backup/attacks.rs` tries a lease on withdrawn rows, a restore after two withdrawals, and a saved table whose record comes back without its shares.

**Read and not tried.** Two backups to one location can overlap: the earlier may delete a timeline that the later has just found sound, if its lease was granted between them. The next run copies it again.

The poll for lineages is rightly among the untimed messages of the tests of traffic: it follows a timer, and carries a random number.
