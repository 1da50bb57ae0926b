# K1821. An audit log that knew more got less back

**How it showed.** By a model's review of the fix of [K1660](K1660-a-fetch-came-back-without-its-signature.md), which covered only a whole entry. A missing, unended or lone one was still copied from two witnesses before the revocations were heard,
without the signatures of its fetch and release, and no later pass added them. A steward's signature on a result that was not yet fetched never came from one witness.

**Cause.** That of K1660 and [K1482](K1482-an-ending-was-lost-with-two-disks.md) too. Whether to copy depended on what the log *said* had happened, and not on what it could show to another party.

**Invariant.** After a comparison, a log has every valid signature that a witness has shown, and every answer that an empty log would have taken, unless it has an ending of its own. A second comparison adds nothing.

**Fix.** The signatures are a part of how far a result has come, so one that the log lacks is news. K1660's exception is deleted.

**Test.** `whatever_a_log_has_it_gains_each_signature_that_a_witness_shows_and_then_stays_as_it_is`, over five states of the log and four sets of witnesses.
