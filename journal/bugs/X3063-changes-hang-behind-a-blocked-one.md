# X3063. Changes hung behind one that a lost batch blocked

**Found by** a model's test of the core.

**How it showed.** An upload or a list of patients never ended.

**Cause.** A waiting command looked for losses only one place ahead, and a list queued behind changes that it does not depend on.

**Fix.** The command looks along the whole chain, and exits 3. A standing list waits only for the withdrawal of a list.

**Test.** `an_upload_hears_of_a_loss_that_blocks_a_change_two_places_ahead` and `a_patient_withdraws_past_a_blocked_upload_and_stays_out_of_it` in `coordinator/src/ledger/tests/sequence.rs`.
