# B3792 (open). One patient with two rows fails a whole matching

**Found by** a model's test of the fix of [S3662](S3662-a-partition-hides-a-matched-patient.md), on running nodes.

**How it shows.** A matching has 20 sites of 11 pairs, and one patient has two rows. The query fails, though it only counts each arm. 6f922d06 answers it. Matching one row of each patient avoids the failure, as the message says.

**Cause.** That site's 11 partners would make a cell, and 10 patients picked them. The check lies in the matching, which cannot see whether a later step, or a later query of a saved table, tells the sites apart.

**Why it is open.** No change was tried in code. Failing only where each patient has two pairs on average would let 6 to 10 patients pick a cell, and undoing the check would let one. Either leak is worse than this error.
A real fix carries each partition's counts to the cells that read it, and masks only those.

**Test.** `known_issue_one_repeated_patient_fails_a_matching_by_site` in `judge/tests/models/attacks.rs`.
