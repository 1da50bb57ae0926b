# S381. Requests for a missing object piled up repairs without a bound

**How it showed.** An honest party lacks an object of a timeline. Its other holder asks for it again and again, and puts off its own answers. Each request left one more repair waiting in the coordinator's memory.

**Cause.** Since [B231](B231-merges-anew-are-rationed.md), a party that is asked for such an object looks for it too, and did so for each request.

**Fix.** It does so only if the object is not being looked at already (`coordinator/src/ledger/repair.rs`).

**Test.** `a_party_that_keeps_asking_for_a_missing_object_piles_up_no_repairs`, in that file.

**Cost.** None.
