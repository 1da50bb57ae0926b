# T6201. The tests of a merge's progress no longer met a timeline that lacks its structures

- **Found by** a model that read the changed tests of [U21](U21-a-lost-disk-calls-a-merge-off.md).
- **How it showed.** Two deleted tests had 2^18 rows, so their fault came between the timeline's job and that of the structures, as in every real first load. Their successors had at most 160 rows.
  The test of a party's own shares tried one party, and not three. The outside check's census after reports took any exit 3.
- **Fix.** `ledger/tests/progress.rs` has `no_fault_between_a_large_timeline_and_its_structures_takes_the_merge_back`, with an emptied disk, a lost catalog and a rotten part,
  and `each_party_goes_on_only_from_the_two_shares_that_it_has_made`. Neither found a fault in the program.
