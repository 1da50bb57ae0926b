# Stored data that says what it is, and schemas that change

## The problem

A snapshot listed its shares and its row counts. What the bits meant was worked out again from the network file and from the
program's constants, and checked by a count of planes ([upgrades](upgrades.md)). So a signed change of the schema relabelled stored
data, with exit 0: one more code turned `ED` into `DC`, a lower bound shifted every year, a new column read -32768, a new table
stopped all coordinators. `a_new_network_file_relabels_nothing` makes those edits, and fails at 63f624c on the first.

## Where the encodings are written down

| option | |
| --- | --- |
| the DDL in each snapshot | mends changes of the schema, but not of the program: the layout would still follow from today's constants |
| the whole layout in each snapshot and batch | a schema with a vocabulary takes megabytes, and etcd takes 1.5 MB in a request |
| the whole layout in the log entry that changes it | the same limit, once |
| **a record for each version, named in manifests by its digest** | chosen. It is stored in parts, and any party or client can check a copy |

The record has the domains, the encodings and every plane's place. Public tables and other declarations are read from its DDL again,
since no stored bit depends on them. What depends on the sizes, such as projections, is in the manifest itself.

## Who decides

The schema in force is the newest snapshot's. A network file only asks for a change. The proposer names a schema by its digest, and
a party merges only into one that it has derived from its own log and file, so there is no manifest to be checked: each party builds
its own, and the signatures fit only if all three are equal. The proposer first asks whether the other two want the same version.
Without that, a file that one party deployed early would make merges fail until the others had followed.

The log numbers the versions. A number in the network file would have been one more thing for a drafter to get wrong.

## Which changes

Only those under which every possible old row is a legal new one. That needs no look at the data, so it can be decided at signing,
and it is transitive, so a raw batch of any age goes to the newest schema in one step. Dropping a column is refused for that reason
too: the raw batches would keep it, and a later column of the same name would get the old values back at the next withdrawal.
Checking a narrower domain under MPC would open a bit about all hospitals' rows, and was not built.

## How the data follows

| option | G gates at 75 million rows, counted by `merge_costs 60000000` |
| --- | --- |
| for comparison, a night | 527 |
| merge all raw batches anew, converting each | 1,702 |
| **convert the timeline where it lies** | **307**, for a code, earlier dates and 100 hospitals |
| the same with a new index on `encounters`: from raw batches, by the network | 3,898 |
| **from the timeline, by a shuffle** | **782** |
| convert in each query, and never rewrite | not built: every query would pay, and every derived structure would need a case |

Every encoding keeps order, so re-encoded rows are still sorted. A plane is a sum of products over the tables that use it, which is
one bit a row. The conversion itself is 36 G gates of the 1,702; the 307 are mostly the derived structures. A table that leaves its
group is taken out by compaction, which keeps the order of both parts.

A job may shuffle only if it reads timelines alone, since a hospital knows the salts of its batch. That is one reason why a change
has a merge of its own. The other is that no upload should fail with it.

Raw batches are never rewritten. The price is that each withdrawal after a change of index sorts the old batches again.

## Old profiles

At first the uploader was to encode under its profile's schema. But then 200 profiles would have to be renewed before anybody could use
a new column, and a new release with an old profile could arrive at a layout that no party had recorded. So clients ask the parties,
and believe two that agree. A batch under any schema that has been in force is still taken, since a change can come during an upload.

A repeat is known by a MAC of the encoded planes, which a change alters: a hospital that retried after exit 3 would have been told that
its name was taken by other rows. A MAC of the rows themselves would cost a hash for each row of every upload. So the receipt names the
batch's schema, and if that is not today's, the uploader reads the files once more under it.

## Data from before

Its log entries no longer decode. All three parties would have taken them for damage, agreed on an empty log, and deleted the raw
batches five minutes later. This was found by reading. A catalog now has a mark, and one with a log and no mark stops the coordinator.

## The checks

On plain bits, 400 random histories of 12 changes each, with batches of every version, were decoded and compared after each merge
(`TREFOIL_SEEDS=400`; the suite runs 16). On a real network, `random_schemas.rs` makes 50 changes, each during an upload and a stream
of queries, and half of them with a node killed. Between them it loses disks, repeats and withdraws old batches, and reads retained snapshots.
