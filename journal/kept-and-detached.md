# Kept snapshots, and results that wait

**Problem.** A paper's figures must be made again months later, but each night's merge replaces the timeline and the old one is
deleted. And a query that sorts takes minutes, but ended two seconds after its client's connection.

## Kept snapshots

| option | why not, or why |
| --- | --- |
| Merge an old snapshot again from the raw batches, when asked. | Nothing to store. But it is a full merge for each use, and the new shares would be in no signed entry. |
| Put holds in the snapshot log. | One truth, and it mends itself. But a hold would be a new snapshot, with a merge's path through the one protocol that has a checked model. |
| Each party writes holds in its own catalog, and the client asks all three. | Chosen. "Agreed" means just that, and each party keeps its own bounds. |

The third has a trap, which the rule "nothing is deleted because a catalog lacks it" pointed to: a party that comes back with an
old catalog would delete the kept timeline. So the holds travel in the message by which parties already compare logs each second.
A party deletes nothing that *any* party holds, and serves what it holds itself or what *both* others hold. A corrupt party can
thus waste disk, as it already could, but cannot open an old snapshot to a researcher. Kept timelines are restored and scrubbed
with the newest. The test erases one party's store and catalog, and reads the kept snapshot again.

At first we did not copy a peer's hold into the party's own catalog: a release reaches the three at different moments, and the first
would take it back from the other two. That was wrong, as [the fault suite](fault-suite.md) showed. Now each change carries a stamp, and a
party follows the other two only where both have a later one.

A running query pins its snapshot *and all later ones*. Used for a hold, that would have kept every night since, so a hold keeps
only its own timelines.

A withdrawal wins over a hold: the hospital was promised erasure. The figures then cannot be made again, and the query says so.

Promise 1 is untouched, since the snapshot's number is part of the signed request, and a request without one takes the old path.

## Detached queries

The first idea was a flag in the request. But the client sends a request afresh when the parties differ on the newest snapshot,
and each abandoned try would then run on and hold a ticket. So a query is submitted as usual, and is detached by a second call once
all three have admitted it alike. That also puts errors in the text before the ticket.

The record goes in the catalog, and the shares in the store, since a result can be 128 MiB and an etcd value 1.5. The file has a
checksum: without one a rotten disk would reach the client as two holders who disagree, which is exit 4.

A new coordinator pins the recorded snapshot before its ledger starts, and opens the job again. The job's name is the same, so
it takes up what its workers still have. The test kills all three coordinators just after the detach, and again after the end.
By hand, a sort at 15% also outlasted the kill of one coordinator, and failed clearly when a whole party was away for 17 s.

A party that is away for over 15 s still fails the job, and we left it so. Opening it again without the researcher would reset each
party's count of tries, on which the soundness sum rests. The failure is stored, and `fetch` gives exit 2 and not 3, since the same
call cannot succeed. A lost locker is not mended from the other parties either: the query can be asked again.
