# Letting people in, and writing down what they ask

## The problem

Secret sharing does not stop a stranger from asking. Three parties with no common owner each have to decide
who may, to take that back quickly, and to show afterwards who asked what. None of it may add to a query's wait.

## Revoking

- **Certificate revocation lists** are what rustls offers, but they are fixed when its configuration is built,
  must be signed by a root key that should be offline, and name certificates, so that a renewal would escape.
- **A list in the catalog** reaches only the coordinator, and workers accept connections too.
- **A text file of keys, read at each handshake**, is what we have. It needs no restart and no root key, and the
  one check covers control and gate connections. Its weakness is that operators must copy it to each node.

A client needs all three parties for anything, so one party's list is enough, and the parties need no protocol.

## The audit log

A record has to be on the disk before an answer leaves, or a crash could hide a query. Writing it before the
query starts would put an fsync on every query's path, beside merges that keep the same disk busy. So the write
begins when the query is admitted, runs beside it, and is waited for only when shares are about to be sent.
Records that pile up share a write. The price is that a party which crashes in those milliseconds may lack a
query that the other two answered; the audit reports that, and cannot tell it from cheating.

I did not make one log that all three sign, as for snapshots. It would add a commit to every query, and the
parties see concurrent queries in different orders. Three chains, compared by the set of their queries, give the
same evidence, since no result exists unless all three took part.

A chain alone proves little, because its owner can compute a new one. What binds is the researcher's signature
in each record, the other two logs, and the heads that the auditor kept from last time.

Logging makes queries depend on a write, and a full disk was meant to harm only uploads. The embedded catalog
therefore keeps 2 MB of free pages inside its file. When those are gone, queries are refused, not left unlogged.

## Quotas

They are counted from the audit log, so they need no state of their own and outlast a restart. They count
queries, not gates: what a quota guards against is learning by comparing many answers, and cheap queries do that
as well as dear ones.
