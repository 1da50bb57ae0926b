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

## A list reaches the rows that it claims

**The problem.** A list that names patients in another column or under another key matches nothing, and that looked like an erasure. Nine bugs had this cause: [S2301](bugs/S2301-list-under-another-token-key.md), S4260, W5106, [S5540](bugs/S5540-a-new-patient-column-was-never-hashed.md) to S5543, S5545 and S5551.
The first design was a private mark in each batch's nonce. Only the profile that made it could read it, it named one column for the whole batch, it had no column without a key, and 400 batches were compared.

**The invariant.** Take a list, a stored batch of its hospital, and a table of that batch. Either both name that table's patients in one column and under one key, or the later of the two has said that they do not. A later list takes effect on the other rows, and reports no erasure. Later rows are refused, and no option overrides that.

**The design.** The parties list the hospital's stored and waiting batches, superseded ones too, each with its schema, its filled tables and its nonce. The uploader believes what two say, fetches the schemas by their digests, and compares table by table (`client/src/upload/naming`).

- *The column.* A batch's schema says whether the column existed and whether a key hashed it. A file must have its patient column.
- *The key.* Rows have the key of their schema's check value. A list may have an older one, so the nonce has 32 bits of a hash of the command's check value, behind a tag of 32 bits that anybody can verify. Its second half is still the private mark, [which 0.4.0 needs after a rollback](bugs/S5762-a-new-key-passes-a-list-after-a-rollback.md).
- *Age.* All lists are listed, and the latest 400 batches for each schema, table and state. An older batch has a listed one beside it with the same schema and table, so it has the same columns and, under a check value, the same key.
- *Order.* Rows are compared before they are sent. A list is compared again once it is in, and at each repeat, so batches that came meanwhile count.

**What the parties learn** is at most the check value of each batch's key. For rows that was in the schema already. For a list it is that of the hospital's earlier rows, which under 0.3.0 may never have been signed. It is as safe as a signed one, and a key that may be guessed has none, so it is recorded only as "weak". The nonce has 64 random bits. If two of a hospital's batches shared those, the parties would see which of their tables are equal. Among 10,000 batches that has a chance of 3 in 10^12.

| other way | why not |
| --- | --- |
| the schemas alone, with no mark | A list under the old key is sent under the new schema, so that an opt-out never waits. It would pass for one under the new key. |
| the parties refuse | They would block a list from the rows that it does reach, and cannot read the marks of 0.3.0. |
| refuse a list that misses any batch, as before | One old batch kept a withdrawn patient in all answers. |
| hold back a schema until hospitals have sent their rows again | They can hash the new column only once it is the patient. |
| a MAC under the token key's fingerprint | A party could test guesses at a key without the check value's 600,000 rounds. |
| every upload must agree with all batches | After one intended change, the option would stay in the nightly command, and switch the check off. |

**The random test** (`naming/tests.rs`) plays 1,000 histories of keys, columns, two enrolments and both kinds of nonce, with a model of what each column really holds. It has no corrections, replacements or races.

**Limits.**

- A batch of 0.2.0 records no key, and neither, for other profiles, does one of 0.3.0 or 0.4.0 from before the first check value. Such rows are taken to have the first key, and a list warns.
- A list that 0.4.0 sent without a key under the first check value passes, for other profiles, for one under that key.
- Nobody can see that a patient column is NULL in every row, as in files that 0.4.0 took without it.
- An upload that has passed its comparison, and is paused before it offers its batch, does not meet a list under an older key that comes meanwhile.
