# X7: a full disk raised the tampering alarm

**How it showed.** After half an hour of merges that failed on a full disk, `status` exited 4, and uploads were barred for a day, afresh at each restart.

**Cause.** Every attempt that did not settle counted as a guess at a proof, and the time of the last try was not stored.

**Fix.** The worker has an attempt taken off if all its proofs passed there, or if it ended before it could show a challenge.
[security.md](../../docs/security.md#the-soundness-sum) has the argument. Failing tasks are tried ever more slowly. The time is stored beside the count.

**Test.** `an_attempt_that_could_show_no_challenge_or_has_passed_its_proofs_is_no_guess`, `a_restart_does_not_begin_the_day_afresh`; and the other way,
`a_proof_that_is_broken_off_stays_counted_as_a_guess`.

**Cost.** One more short message from a worker for each attempt, and a new key in the catalog. An attempt that is dropped in the middle of its
proofs still counts, since a cheat looks the same.

**A run of 50 minutes** with the disk full, at `8675dc67`, raised no alarm in 20,115 failed attempts. But an upload 25 s after there was room again got exit 3, "a merge has made no progress". It was not
tried again before a restart, after which an upload went through. By the code, hospitals are told of a merge that was given up for 60 s, and a failing task waits up to 120 s for its next try.
