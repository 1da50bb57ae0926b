# S2006. An upload that had exited 3 went in after a later list

**Found by** a model's review of the ledger.

**How it showed.** `withdraw --wait` said "erased", and the patient then came back.

**Cause.** A list has a short check, and nothing made it wait for a longer one.

**Fix.** Later changes wait, and what they have overtaken is never merged.

**Test.** `an_upload_that_a_list_has_overtaken_is_refused_once_the_list_is_withdrawn` and `no_party_takes_changes_in_another_order_from_the_proposer` in `coordinator/src/ledger/tests/sequence.rs`.
