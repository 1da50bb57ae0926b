# S19. A withdrawn batch stayed on the disks

**How it showed.** One party claimed to read snapshot 0, and both honest parties kept the batch. Checkpoints of a query that a crash had ended stayed for up to half an hour.

**Cause.** The collector took the least of all claims. Scratch files had only their own slow timer.

**Fix.** Only a party's own queries keep a withdrawn batch, and no other party can make it begin work on one. Silence, or denying the new timeline, puts erasure off by a minute. Claims on other snapshots count for half an hour. The files of jobs that are not open are deleted before the batch.

**Test.** `coordinator/src/ledger/tests/deletion.rs`.

**Cost.** A long query that is between two coordinators at that moment loses its checkpoints.
