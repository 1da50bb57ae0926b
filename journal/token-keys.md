# A batch records its token key

**The problem.** The parties cannot tell whether a list matched a row. So a list under the wrong key looked just like an erasure.

**The design.** A batch's nonce was 32 random bytes. It is now a salt of 16 random bytes and two MACs of 8 bytes, under a secret from the hospital's own private key.
The first covers the salt, and whether the batch names patients in rows, only in lists, or nowhere. The second also covers the token key's fingerprint and the hashed column's name, or says that there was no key. Uploads already fetch the latest nonces, and believe those on which two parties agree.

**What the parties learn.** Nothing. No party has the hospital's secret, and each salt is new, so the MACs look random even to a party that has the token key. That also hides whether a key was used, and whether any row named a patient.
The nonce only names a folder and separates MACs, for which 128 random bits suffice. A wrong key passes with a chance of 2^-64 for each comparison.

| other way | why not |
| --- | --- |
| a note beside the profile | a list is often sent from another machine |
| a new field in the batch | changes the stored format, and protects nobody until an upgrade is finalized |
| every upload must agree with all batches | after one intended change, the option would stay in the nightly command, and switch the check off |

**Limits.** Batches of 6f922d06 record nothing, and a hospital's first batch has nothing to differ from. While such old batches remain, each list warns, and counts as no evidence of the key.
