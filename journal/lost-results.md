# A lost result is borrowed, or computed again

## The problem

A party that lost its shares of a detached result made the researcher ask again, and pay again. Where it had gone back to a backup, `fetch` could wait without end
([X1075](bugs/X1075-fetch-waited-without-end.md)).

## Options

- **Copy the shares from the other two.** Each share would then have one source, and nothing commits to a result's shares. A corrupt party could alter the answer, and the client's comparison would pass.
- **Let the client ask again by itself.** That reads a newer snapshot, is charged, and needs a steward's release once more.
- **Run the same job again.** The machinery was there: a job may end several times, and the result is the first lineage that all three have stored.

## Choice

The last. A ticket goes back from finished to running. The party that lacks the shares does so first, and asks the others. There is no agreement beyond the job's name.
[security.md](../docs/security.md) has the argument.

We expected to need a flag for plans whose ties a shuffle breaks. There are none: sorts are stable, and a shuffle's seeds follow from the job's name. Only another plan, after an upgrade or under another policy,
can break ties differently, and it has another name.

A first draft ended the ticket when a try failed. That would have deleted shares on a store that was only mounted late. A failed try now leaves the ticket as it was.

## Borrowing comes first

A new run needs a snapshot and a permission, and a withdrawal takes the snapshot away (L2215). It may also have another plan (W2417).
So the first option was built after all, with what it lacked: each holder of a share stores the other's signature on it. [The coordinator's README](../crates/coordinator/README.md) has the argument.
Salted commitments in a certified record would do too, but an earlier release does not start on a new kind of record. It does skip the end of a result's file.

Each detached query now ends with one more exchange, three more reads of its result's file and a second write. That was not timed.

## What is not covered

A damaged file is noticed only at a fetch or a start. A party that loses its disks before it has given its receipts, or retires its key at the same time, depends on a new run. A ticket that two parties have lost stays lost.
