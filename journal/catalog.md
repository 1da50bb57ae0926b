# The catalog: three calls, and an election built on them

## The problem

The log and the election have to live in an embedded database on one machine and in etcd in a cluster, and
behave the same in both. A coordinator and its standby must be able to share the embedded one. The build
must need no `protoc`.

## Options

- **redb** locks its file for one process, so a standby could not watch it. **SQLite** is made for that.
- **`etcd-client` 0.21** runs `protoc` in its build script. We could compile etcd's `.proto` files ourselves
  with `protox`, which brings in tonic and prost and a copy of those files. **etcd's JSON gateway** needs only
  the HTTP client that the S3 store brings anyway, and two calls: range and transaction.
- **etcd's leases and elections** have no counterpart in SQLite, so they would mean two implementations of
  the part that is hardest to get right.

## Choice

The trait is `get`, `list` and compare-and-swap. The election is written once on top of it, as Kubernetes
does its own: the holder rewrites a pulse, and a standby that sees no change for a while, by its own clock,
swaps itself in. No clocks are compared. Every write is a swap that expects the writer's own term, so a
coordinator that was paused cannot write. The term is random and not a counter, because a catalog restored
from an old disk would hand out a counter twice. A coordinator that finds its own name in the term has been
restarted, and takes over at once.

Workers do not register in the catalog. They hold a connection to the coordinator in charge, which is both
their registration and their heartbeat; a list in etcd would only be a slower copy of it. The coordinator later
came to keep such a list there all the same, as a hint that tells its successor whom to wait for (`jobs/roster.rs`).

A write whose reply is lost may have happened. The log therefore repeats that very write until it is known,
and signs and answers nothing meanwhile.

One suite, `crates/store/tests/conformance.rs`, runs on a folder and on SeaweedFS 4.48, and on SQLite and on
etcd 3.4 with one of its three members down. A check from outside this repository, which kills and pauses nodes
under uploads and queries, refused none of 108 queries on etcd and S3 with standbys, and none of 69 embedded
(20,000 encounters, one seed each).

## Later: gRPC

The gateway was the wrong choice ([X1071](bugs/X1071-ordinary-etcds-did-not-work.md)). `etcd-client` still needs `protoc`, and tonic would bring a second HTTP and TLS client. The six calls in use have no streams,
so each is one POST over HTTP/2 with a prefix of five bytes. prost encodes the messages from declared structs. That added two crates, and removed two.

## What is not covered

`trefoil dev` runs etcd without TLS or passwords, on loopback. Client certificates for etcd are read from
`TREFOIL_ETCD_CA` and `TREFOIL_ETCD_IDENTITY`. A folder store is fsynced; an S3 server is trusted to be durable
when it says so, and SeaweedFS as `trefoil dev` starts it has not been tried under a power cut.
