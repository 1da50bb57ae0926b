# One inventory of a party's store

**The problem.** L3896, U6, L5546, L5547 and B5503 had one cause: "ready" rested on less than it said. The rebuild knew of shares, results and tickets' snapshots. The listing for `status` knew of the first two, and the scrub of the first. Schemas, both logs and each kind of record had a timer of their own, between 5 seconds and an hour, and four kinds of record had none. Four listings took a folder for its file.

**The invariant** is in [the coordinator's README](../crates/coordinator/README.md#what-a-store-must-hold).

## Options

None of these was timed. They were judged by reading.

| option | why not, or why |
| --- | --- |
| Add schemas and tickets' snapshots to the old listing | It is the fourth patch. The audit log's tail and the records would still be missed, and so would the next kind of record. |
| Remember every file that was ever written, and compare with one listing of the whole store | It knows nothing after a start, which is when a rebuild matters most. It would also list all checkpoints. |
| One set of paths, worked out from the log | It suits a backup, which now uses it for schemas too. But records and the audit log's tail have random names, and a missing path does not say how to get its file back. |
| **A closed list of parts, each of which can be listed and repaired at two depths** | Chosen. A new part does not compile until it has both. Records join by themselves when they are opened, so a new kind cannot be forgotten. |

## What had to be decided

- **A file that is replaced while it is listed is no loss.** Each part asks what it needs before the listing and again after it, and counts only what both name. So no write waits for a long listing.
- **An audit page counts as lost until its queries are back,** since the repair puts an empty page in its place at once. An ordinary start does not wait for the comparison of the logs, which is of whole logs once a month. `trefoil scrub` does wait.
- **A vocabulary that no party has does not keep a party from being ready.** Operators install it once the network runs.
- **Nor does the record of a schema that no stored share is read by.** A network that has suffered L5547 on an old version would otherwise never be ready again.
- **A result is whole only with the other holders' receipts,** or its party could not lend it. The rebuild used to end although a holder had not answered.

## Cost

Each `status` and each start now also lists the log's entries, the audit log's pages, the schemas and a folder for each kind of record, side by side with the shares. On S3 that is about 15 more requests, and one for each 1,000 entries or pages. The daily scrub also reads all results and audit pages.
