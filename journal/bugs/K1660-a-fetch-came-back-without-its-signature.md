# K1660. A fetch came back into the audit log without its signature

**How it showed.** `a_release_and_a_fetch_stay_in_the_audit_while_the_parties_go_back_in_turn` failed once, on a busy machine. Over 100 further runs did not show it again, so the cause below is from reading, and may not be that run's.

**Cause.** A party that had gone back could compare its log before it had heard the revocations. It then took the fetch on the word of both others, and dropped the researcher's signature.
No later pass added that, since the entry had come as far as theirs. When both others went back too, its word alone was not enough.

**Fix.** Such a pass leaves the further steps of a whole entry to the next one. An entry that is missing or unended can still be copied without those signatures, which may bear on [K1482](K1482-an-ending-was-lost-with-two-disks.md).

**Replaced**, with its test, by the fix of [K1821](K1821-a-log-that-knew-more-got-less-back.md).
