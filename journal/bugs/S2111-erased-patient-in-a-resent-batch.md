# S2111. A lost batch brought back an erased patient

**Found by** a model's review of operations.

**How it showed.** The list had been withdrawn after the erasure. Two parties were restored, and the batch was sent again with its first rows.

**Cause.** Those rows could replace a rewritten batch, though no list would take the patient out again.

**Fix.** That is refused. The hospital replaces the batch by one without those patients.

**Test.** `a_lost_batch_does_not_bring_back_the_patients_of_a_withdrawn_list` in `coordinator/src/ledger/tests/sequence.rs`.
