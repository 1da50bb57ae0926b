# Running for years

**The problem.** Set up by the guide, etcd was full after 81 days. A withdrawal took 51 s after a year, on 250,000 rows. And nothing could rebuild
a timeline that both holders had lost, although the raw batches were there.

**etcd.** The election writes four times a second, and etcd keeps every revision until it is told otherwise. We could have told operators to set a flag, as
our own scripts did; that is why no test saw it. A lease would end the writes, but the election is built once for both kinds of catalog, and the pulse now carries
what its holder reaches. So coordinators compact, every ten seconds, and standbys too, since nobody can be elected in a full etcd. We first
defragmented only if etcd said that much of its file was unused. It does not say so while it takes no writes, so that never happened.

**The snapshot log** moves to the store in pages of 64 entries. The store had a copy of each entry already, but a start would then have read thousands of
files. Only the last entry of a page has its signatures checked, since its digest covers the rest.

**A withdrawal** merges all raw batches in pairs, and each pair was a task: 6,570 tasks after a year, most of which held a few hundred gates.

| option | |
| --- | --- |
| keep merged bundles of old batches | no cost for each batch, but twice the raw data, and another thing in the log to repair and erase |
| tag each row of the timeline with its batch | 13 more planes in every night's merge, for a rare event |
| **put many small merges into one task, as its columns** | chosen: 40 lines in the merging network, and nothing new is stored |

The network already works on a matrix, column by column. A few perfect shuffles, which are free, turn runs that lie end to end into its columns. At 5,256 batches there
are now 212 tasks, and after a year the time is 24 s where it was 93. The same rows in 18 batches take 3 s, so this is no cure: the plan still names every plane of
every batch, and two objects are read for each. Bundles are the next step if that comes to matter.

Three loops also looked at every batch for each object: the scrub, the lending of an object, and the listing at a start. They now use an index, or one sweep.

**Merging anew** changes no row, so the proposer alone decides on it. It is also done unasked when both copies of a part of the newest timeline are lost.

**Not found.** Once, 21 of 36 uploads at once were not acknowledged, with 256 MiB for each party. Four tries on that same release, with two to four
workers, 1 and 2 million encounters, two cores, a narrow link and staggered starts, acknowledged all 144. A merge that is given up fails all its
batches together, which would fit the numbers, but no log of that run was at hand.
