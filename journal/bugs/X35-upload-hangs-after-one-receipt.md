# X35. An upload hung if the proposer gave its receipt and then came back with old disks

**How it showed.** Found in a simulation. The other two waited for ever for a snapshot that nobody proposed.

**Cause.** The hospital did not ask a party again once it had its receipt.

**Fix.** Each party is asked again, every two seconds, until all three have answered.

**Test.** `a_party_that_has_given_its_receipt_is_asked_again_while_the_others_wait_for_it` in `client/src/upload/verdict.rs`.

**Cost.** A party that answers first may read the batch again while the others are at it.
