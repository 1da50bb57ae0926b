# C1210: a stale export was counted twice

**How it showed.** The guide's cron line names a batch by the day. When the export job failed and left yesterday's file, the same rows came in under a new name, with exit 0: 120 rows for 60.

**Cause.** A batch's MAC covers its name, so that the parties cannot tell which nights had equal rows. So nobody could tell.

**Fix.** Each batch carries a MAC of each table, over a checksum of its rows and the batch's nonce ([C1104](C1104-table-macs-showed-which-tables-changed.md)). The client fetches those of its latest batches, works out what its own
tables' MACs would have been under each nonce, and refuses a match (`client/src/upload/stale.rs`).

| way | why not |
| --- | --- |
| drop the name from the MAC, and let the parties compare | they would learn which nights had equal rows |
| checksums beside the profile | lost with the machine, and absent on a second one |
| the whole batch's MAC again under each earlier name | hashes the rows once for each candidate, and misses the usual failure, in which one of several files is old |
| bits of the batch's one MAC for the tables | no change of format, but room for only three tables |

Three things differ from the same check in `ed4d51c`:

- There a table had a MAC only if it had rows. Here every table has one, so their number says nothing.
- There one party's list was enough for a refusal, so a party could refuse by listing a withdrawn batch. Here it takes two.
- There the checksum was of the packed bits, and a change of the schema hid a stale export. Here it is of names and values. Exports of under five rows are no longer exempt.

**Test.** `a_stale_export_is_not_counted_twice`. Tests that send one file under many names now give `--allow-duplicates`.
