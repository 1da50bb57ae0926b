# S70. A `CHAR(n)` key was not the patient

**How it showed.** Six patients, each stored as `p1` and as `p1 `, were shown as a cell. And self-service refused every join, window and count on the key, since W11.

**Cause.** A query trims a `CHAR(n)` where it reads it. The policy counted the stored texts, and took the trimmed key for something that is computed from an identifier.

**Fix.** The policy sees the tree without the trimming, so that each such column is plainly itself. It is put back at every scan afterwards, those that the policy has added included.

**Test.** The three in `judge/tests/policy/padded.rs`.

**Cost.** With such a key, the counts of patients sort. `VARCHAR(n)` avoids that.
