# S2017. A list could be withdrawn while a replacement waited

**Found by** a model's review of faults.

**How it showed.** The replacement brought the patient back.

**Cause.** Only the log was asked whether the list was still needed, and only when the withdrawal arrived.

**Fix.** Earlier changes that wait count too, and each party asks again before the merge.

**Test.** `a_list_stays_while_an_earlier_replacement_waits` in `coordinator/src/ledger/tests/sequence.rs`.
