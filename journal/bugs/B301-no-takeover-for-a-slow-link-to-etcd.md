# B301. No standby took over from a coordinator whose link to etcd was slow

**How it showed.** In following "When things break". With a fifth of a second each way, the coordinator still renewed its term in time, and stayed in charge though its standby had a sound link.

**Cause.** A standby compared its links to the other parties and to the store with the coordinator's, but not that to the catalog.

**Fix.** It compares that too, unless the catalog is a folder (`coordinator/src/probes`).

**Test.** `a_coordinator_s_link_to_the_catalog_is_dead_or_slow` in `trefoil/tests/services.rs`.

**Cost.** The note in a coordinator's pulse has one more field. A standby that cannot read the note of an earlier release takes over only when the pulse stops.
