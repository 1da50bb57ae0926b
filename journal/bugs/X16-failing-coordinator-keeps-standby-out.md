# X16. A coordinator that failed at each start kept its standby out

**How it showed.** Its port was taken, and it was restarted each second. There was no service until the restarts stopped.

**Cause.** Each start took the term back at once, which restarted the standby's clock.

**Fix.** A start that fails resigns. And a standby takes over from a holder that it has seen restarted three times in short succession, which covers
crashes.

**Test.** `a_holder_that_is_restarted_again_and_again_gives_way_to_its_standby` in `store/tests/catalog_in_a_folder.rs`.
