# S3662. Within a partition, one patient's rows picked a cell of partners

**Found by** a model's test of the fix of [S3470](S3470-one-patient-picked-a-cell-of-partners.md), on running nodes.

**How it showed.** A matching by site had one treated patient with 20 rows at one site. The mean cost of that site's partners was shown, and was nearly that patient's.

**Cause.** The patients of each arm were counted over all partitions together, so another site passed the check.

**Fix.** `few_pick_a_cell` in `models/src/disclosure.rs` fails the query if a partition has 11 pairs or more, and fewer than 11 patients in an arm. Smaller partitions pass, or fine exact matching would be refused.
A query that is built for it can still put a few patients' partners into one cell, by a filter or from several small partitions.

**Cost.** One more sort, for a matching with `PARTITION BY` whose rows may repeat a patient. Some harmless matchings [now fail](B3792-one-repeated-patient-fails-a-matching.md).

**Test.** `nor_do_they_within_a_partition` in `judge/tests/models/attacks.rs`.
