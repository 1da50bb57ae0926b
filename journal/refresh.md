# A hospital sends its present state

## The problem

After a restore, a hospital had to replay its lost changes in their order. The six worst open bugs were in that replay (S4001, L4002, S4003, S4004, L4005, W4006), and it needed old files, which hospitals do not keep.
They do have their warehouse, and many can only export all of it. `--replaces` could not serve: it takes one batch, and erases every retained snapshot that has it.
[The store's README](../crates/store/README.md#refreshes) has the design that was chosen, and its argument. Nothing here was timed. A refresh's merge is that of a withdrawal and an upload in one entry.

## Options

Only the chosen ones were built. The others were judged by reading the code.

| question | options | why |
| --- | --- | --- |
| Where does the opt-out list go? | In the batch of rows; **in a second batch of the same entry**; in a change of its own, sent first. | A list outlives the next refresh, and is rewritten, withdrawn and sent again by itself. In one batch, every rule for lists would need a second case. Sent first, it stays when the refresh is refused. |
| Who names the superseded batches? | The entry; **the log**. | A name for each would have to be checked against the same rule, and years of nights would fill the entry. |
| Do receipts say so? | A new field of `Fate`; **a separate question**. | Receipts are signed as they are encoded, and old ones must still be upheld. `batches` believes two parties. |
| When has a refresh begun? | At the log's head; at its stamp; **at the hospital's last change before the files are read**. | The head moves with other hospitals, so three parties seldom name the same. A stamp is taken after the files are read, which is too late. |
| Who deletes superseded batches? | Each party by itself; **an entry that all sign**. | A rewrite needs the shares at all three. If one had deleted them by its own leases, a list of patients could never be erased at the others. |
| How does a refresh end a list? | As a withdrawal; **by superseding it**. | A list can be withdrawn only once it is erased, and a lost list never is. A superseded list goes on applying to the old batches, and so to retained snapshots. |
| Does a refresh wait for earlier uploads? | Yes; **no**. | Whatever goes in first gets the refresh refused. And a change that lost shares hold up would keep its own cure waiting for an hour. If both are ready, the earlier one goes in. |

## Entries with numbered fields

Two flags were stored as withdrawals of made-up batches, one as an empty name, and one as a MAC.
The first plan was CBOR, as in clients' messages. It was dropped before it was built: bytes that are decoded by a second library escape the bound on allocations under which another party's entries are read.
Numbers and values in postcard pass through that bound, and need no `Option` for a later field.

## What was nearly wrong

These were found by reading, while the code was written.

- Batches were rewritten together if their *first* due list was the same. An ended list applies to superseded batches alone, so it would have been erased from the refresh too. They now need all the same lists.
- A list that is sent again after a loss is in an entry of format 4, whose lists stand. An old list that did not stand would have begun to. Only a list's first entry now counts.
- Whether a new patient column makes lists apply again went by the rows of the newest snapshot. A table whose only rows are superseded was passed over.
- Half a refresh, whose client had died between the two batches, would have held its hospital's later changes back for an hour.

## What is left

- A network that began before stored format 3, or in which a party has lost its catalog, keeps superseded batches until every such party has taken a backup. It cannot tell that there is none.
- Superseded batches are rewritten for each new list of patients, although the next backup may free them.
- The start of an interrupted refresh was first kept in its resume token (L4261, W4265). [It now has a place](places-from-the-start.md).

A model that had not written the code found L4261, W4265, S4260, S4269, B4266 and B4267, which have their files in `bugs`.
