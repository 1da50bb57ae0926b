# One token key for the whole network

**The problem.** Two hospitals with different keys were both accepted, and 300 people counted as 600 ([W4140](bugs/W4140-two-token-keys.md)). Keys were compared only within a hospital.

**The design.** The schema has the key's *check value*, in a `COMMENT ON SCHEMA`. An uploader gets the schema in force from two parties, and refuses new rows unless its key has that value, or both are absent. No option overrides that. The parties check nothing, since they cannot see a token. This guards against accidents: a hospital can still lie about its own rows.

| case | what happens |
| --- | --- |
| no check value, and no key | Taken, as for made-up data or a linkage service's tokens. |
| no check value, and a key | New rows are refused. A warning would have left the default unsafe. So a network of 0.3.0 that uses keys must sign a value. |
| a check value, and no key | Refused. A hospital that hashes elsewhere shows its key by `--tokens-made-with`. Typing the public value would show nothing. |
| a list or a deletion | It may instead have the key of the hospital's own rows. Otherwise a hospital with a wrong key could withdraw nobody. |
| a wrong value, or a new key | The operators sign another. Rows under it are refused while a list under the old key stands, or its patients would come back. While rows under both values are current, [queries are refused](bugs/U13-two-token-keys-in-one-answer.md). |

| other way | why not |
| --- | --- |
| the first upload sets the value | One wrong upload locks everybody else out. |
| a field of the network file | Hospitals have that file only as a copy in their profiles, so one with an old profile would go by an old value. A new message would be needed. Old signatures would have to leave the field out. |
| the prefix `trefoil:` of other declarations | Release 0.3.0 makes every table sensitive if it meets an unknown one, so the value would have been a new stored format. |
| a comparison of tokens on shares | Hospitals need not have any patient in common. |

**The value helps nobody to test a record number.** A token is cut from HMAC(k, identifier), and an identifier is UTF-8. The value is 64 bits of PBKDF2 over f = HMAC(k, 0xff ‖ "fingerprint"), whose input is not UTF-8. If k is random and HMAC is a pseudorandom function, f is independent of all tokens, so anybody could have made up the value from random bits. A wrong key passes with a chance of 2^-64.

A key that can be guessed is different: the value confirms a guess, as one known pair of an identifier and its token always did, but the value is public. So a key gets none if its bytes are printable, or if they step in fewer than 16 ways, which covers repeats and counting. A random key is refused so less than once in 2^45. The hash of a password cannot be told from a random key. For that case each guess costs 600,000 HMACs, and the manual offers only `--new-key`. Whoever has the key still needs tokens to test against, and no party sees any.

**A wrong guess.** The check value was to replace the marks below, since each batch names its schema. But a batch of 0.3.0 has its key only in its mark, and a list must reach the rows that exist, whatever key the network has now. So the marks stay. They no longer decide which key is right, and their option no longer lets a wrong one in.

## A batch records its token key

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
