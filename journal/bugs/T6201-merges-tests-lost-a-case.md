# T6201 (open). The tests of a merge's progress no longer meet a timeline that lacks its structures

- **Found by** a model that read the changed tests of [U21](U21-a-lost-disk-calls-a-merge-off.md).
- **How it shows.** Two deleted tests had 2^18 rows, so their fault came between the timeline's job and that of the structures, as in every real first load. Their successors have at most 160 rows.
  The test of a party's own shares now tries one party, and not three. The outside check's census after reports takes any exit 3.
- **A fix** is to give `ledger/tests/progress.rs` a case of that size again.
