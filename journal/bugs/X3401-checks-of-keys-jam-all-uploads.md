# X3401. Checks of keys held up all uploads for minutes

**Found by** a model's test of files, and a test of cheating.

**How it showed.** After racing uploads with repeated keys and a kill, every upload exited 3 for four minutes. That was seen once, so the causes come from reading and from tests.

**Cause.** The check of a merge that was called off went on waiting, and eight such checks took all the room. If the proposer missed a verdict, it also had the check run again, on shares that the others had deleted by then.

**Fix.** A check that has not ended stops with its merge. A merge fails once one of its changes no longer waits, and a try that a party has ended is not admitted again.

**Test.** `coordinator/src/ledger/tests/unique_keys.rs`, and `no_false_share_of_a_key_s_verdict_lets_a_repeat_in_or_deletes_a_batch`.
