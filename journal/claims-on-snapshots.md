# Claims on snapshots

## The problem

A researcher had one lease on a snapshot, which `snapshots keep` and every saved table shared. Whoever changed it cut the others short (L2207 to L2211).
A ticket had no claim at all, so its result could not be computed again after the next merge (L2215 to L2217).

The invariant: a snapshot stays while any reason for it stands, and only that reason's owner ends it. The options below were weighed by reading, and only the chosen ones were built.

## Telling a table's lease from the researcher's

| option | verdict |
| --- | --- |
| The client's notes alone | A `release` on another machine would still end the lease. |
| A new field or kind of record | 6f922d06 does not start on a record that it cannot read. Tables would keep the bug until the upgrade is finalized. |
| A reserved id among those that a `Keep` names | Chosen. 6f922d06 reads it as an ordinary lease, so a rollback works. The parties do not learn the tables' names, so the client adds those to a refusal. |

## One record for each table?

An author has 10,000 such records in all. At two for each table, a script that makes 50 tables a night would use them up in 100 days.
So the tables of one folder of notes share a record for each snapshot and term. It lasts six hours longer than the term, and a new table renews it once less than the term is left.

The client does not track which statement drops what. It compares its noted leases with the committed tables and with the locks of living sessions. That also clears up after a kill or a rollback.

A dropped table leaves two days, since `DROP TABLE t; SET snapshot = N; CREATE TABLE t ...` would otherwise lose snapshot N. Such a lease gives way to a new table at the limit, or a nightly `REFRESH TABLE` would be refused on its third night.

## Leases that must stand, but are on their way out

A transaction that replaces a table needs both snapshots until it ends (B3102). The ordinary lease that 6f922d06 took for a table may serve another machine (B3101). To end either could lose rows, and to count it refuses plain work.
So a `Keep` may name other leases that are not to count against `snapshots_each`. The parties cannot check the reason, so they allow at most twice the limit. `snapshots` and `snapshots_mib` count every snapshot.

## Tickets

A ticket saves its snapshot at each party that has the ticket. No record is needed, since tickets are stored already, and 6f922d06's tickets get the same claim.
A ticket does not claim the shares of its tables. `fetch` has them stored again, which a lost disk needs anyway.

## Costs

- Each replaced snapshot with a ticket stays on disk, for up to `result_days`. With nightly uploads that is up to seven more copies of the timelines that change. `snapshots_mib` bounds it, and then refuses `--detach`.
- A query on saved tables asks the parties for its snapshot's digest first.
- A query whose table is dropped, and whose coordinator then restarts, begins again only at the `fetch`.
- Leases from notes that were lost or moved to another disk stay until they expire, or until `snapshots release N --tables`.
