# L14. Kept snapshots were lost with two catalogs, and deleted with three

- **How it showed.** With two catalogs lost, a kept snapshot was "not kept", and an unlisted hold used up the room. With three, its timeline was deleted.
- **Cause.** Holds were in the catalog alone.
- **Fix.** They are in the store too (`store/src/mirrored`). If two parties lose both copies, the third's hold saves the files, `snapshots list` names it,
  and `snapshots keep N` brings it back. A hold stays on record after its end, so a clock that jumps does not drop it.
- **Test.** `nothing_that_a_client_was_told_is_lost_with_all_three_catalogs` in `trefoil/tests/records.rs`, and `a_hold_that_two_parties_have_lost_twice_over_is_shown_and_can_be_renewed`.
- **Cost.** One more durable write for each change, and a folder `records` in the store.
