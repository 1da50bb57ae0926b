# X50: a failed proof could pass for a crash

**How it showed.** By reading, while looking for the cause of T4.

**Cause.** A proof's thread told only its attempt's thread. If that had just ended on a broken link, as after a corrupt scheduler's order to drop it, the
verdict was lost, and the task was tried again. Nothing wrong could be released, and the try stayed counted.

**Fix.** The proof's thread raises the alarm itself.

**Test.** `a_false_proof_does_not_pass_for_a_crash_though_the_attempt_is_dropped`.

**Cost.** None.
