# K400. A kept snapshot was refused while two parties caught up

**How it showed.** In the check of promises, seed 94013. Just after two parties had gone back to before a hold, a query on that snapshot exited 2 for under a second (P36, P41).

**Cause.** A party with nothing left of the timeline took it for deleted, and skipped the signed hold. It counted the hold only once it heard that the other had taken it back, and refused meanwhile.
Two more answers rested on a party that had not caught up: a refusal while its question for the signature had failed, and the list of holds.

**Fix.** A timeline counts as deleted only if another holder lacks it too, which one object of each share shows. So each party takes the hold back by itself.
Before it refuses a snapshot that some party holds, it asks the others again, and gives exit 3 until it has acted on their proofs. It lists no holds until it has caught up (`ledger/retained.rs`).

**Tests.** `a_party_that_has_nothing_left_of_a_kept_snapshot_takes_the_hold_from_one_witness` and `nor_is_a_snapshot_refused_while_the_proof_of_its_hold_is_still_to_be_taken` in `ledger/retained/attacks.rs`.

**Cost.** Such a party fetches two objects of each folder twice. Such a refusal takes one more round between the parties.

Holds are [certified records](../certified-records.md) now. The test of this case is marked K400 in `coordinator/src/records/tests`.
