# Data that an older release wrote

The count of planes has since been replaced by [manifests](manifests.md).

## The problem

[Stored orders](stored-orders.md), [narrow copies](narrow-copies.md) and one more kind of help added planes to a timeline, some of them
in front of older ones. A query takes its plane numbers from the schema, and nothing compared those with what was stored. On an old
timeline it would have read the wrong help, or a plane that is not there. The first is a wrong answer with every proof passed.

At the same time a request gained the choice of a kept snapshot. That changed its encoding. Old audit records hold requests, signed and
hashed, so they would no longer have decoded, and an audit would have accused all three parties.

Both were found by reading. No test could have found them, since every test begins with an empty network.

## Timelines

| option | |
| --- | --- |
| a format number in each snapshot | exact, but entries are hashed and signed, so the log would need two encodings for ever |
| refuse to start | safe, but the hospitals would have to send everything again |
| read both layouts | every rule of the planner would need a case for each |
| merge the old timeline with nothing | cheaper, since its first planes have not moved; but a new path, and true only of this change |
| **count the planes, and merge the raw batches anew** | chosen: the log already has the count, and a withdrawal already takes that path |

A query on such a snapshot ends with exit 3 and the reason. The proposer begins the merge unasked, and the other two accept a merge that
adds nothing only if they too find the timelines outdated. A batch with another number of planes than the schema gives is never merged.

The count is a weak witness. A release that moves planes and keeps their number would not be noticed, and nor would such a change to the
schema. A kept snapshot is not made again, so it is lost to queries with such a release.

## Requests

The choice of snapshot is encoded in the number that was there before, with its top bit set for a kept one. Old records keep their bytes.

## The check

The older program loaded 375,000 rows and answered three queries. This one was then started on the same disks. It refused all three,
merged for 5 s, and gave the same answers, now with narrow copies. The audit verified the old records with the new. In the test suite
a dropped index stands in for a release (`coordinator/src/ledger/tests/upgrade.rs`).
